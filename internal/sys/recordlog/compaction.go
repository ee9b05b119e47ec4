package recordlog

import (
	"bufio"
	"io"
	"slices"

	"bilvane.example/evpn/api/fabric"
)

// chunkSize is the size of a compaction's reads and writes. A buffer for the whole file would cost more in page faults than the work on it.
const chunkSize = 512 * entrySize

// compaction writes the entries that decodeEntries keeps, without the addresses that every reflector has stored by watermark. It
// takes the last entries first.
type compaction struct {
	output    *bufio.Writer
	watermark fabric.Timestamp
	// dropsTombstones omits the withdrawn addresses that are added later, and so precede a gap. Their successors may be in it.
	dropsTombstones bool
	seen            map[fabric.Key]struct{}
	// others holds the entries that are no addresses, last first.
	others [][]byte
	// syncedEntries is what finish has written of others.
	syncedEntries      []byte
	size, damagedCount int
}

func newCompaction(output io.Writer, watermark fabric.Timestamp) *compaction {
	return &compaction{output: bufio.NewWriterSize(output, chunkSize), watermark: watermark, seen: map[fabric.Key]struct{}{}}
}

// addEntries takes whole entries that precede those of the earlier calls.
func (c *compaction) addEntries(data []byte) {
	for offset := len(data) - entrySize; offset >= 0; offset -= entrySize {
		switch entry := data[offset:][:entrySize]; {
		case !isIntact(entry):
			c.damagedCount, c.dropsTombstones = c.damagedCount+1, true
		case entry[0] != kindAddress:
			c.others = append(c.others, slices.Clone(entry))
		default:
			address, seenCount := decodeAddress(entry), len(c.seen)
			if c.seen[address.Key] = struct{}{}; len(c.seen) > seenCount && !address.PrecedesWatermark(c.watermark) && (!c.dropsTombstones || !address.IsWithdrawn()) {
				c.writeData(entry)
			}
		}
	}
}

// addFile is addEntries for the first size bytes of file. A part of an entry at their end counts as damaged.
func (c *compaction) addFile(file io.ReaderAt, size int) error {
	if size%entrySize != 0 {
		c.damagedCount, c.dropsTombstones = c.damagedCount+1, true
	}
	buffer := make([]byte, chunkSize)
	for end := size - size%entrySize; end > 0; end -= chunkSize {
		chunk := buffer[:min(end, chunkSize)]
		if _, err := file.ReadAt(chunk, int64(end-len(chunk))); err != nil {
			return err
		}
		c.addEntries(chunk)
	}
	return nil
}

// writeData leaves an error to finish, whose Flush repeats it.
func (c *compaction) writeData(data []byte) {
	_, _ = c.output.Write(data)
	c.size += len(data)
}

func (c *compaction) finish() error {
	slices.Reverse(c.others)
	contents, damagedCount := decodeEntries(slices.Concat(c.others...))
	c.damagedCount += damagedCount
	for _, record := range contents.Removals {
		c.syncedEntries = appendNetworkRecord(c.syncedEntries, kindRemoval, record)
	}
	for index := range contents.ExpiryMarks {
		c.syncedEntries = appendAttachment(c.syncedEntries, &contents.ExpiryMarks[index])
	}
	c.writeData(c.syncedEntries)
	return c.output.Flush()
}
