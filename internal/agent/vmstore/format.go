package vmstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
)

// A file is a sequence of frames with one generation, an end mark, and unused bytes. The first frame is a snapshot of all
// records, and each other has the changes of one batch. A frame has the same offset in both files.
//
//	frame:   CRC-32C of the rest (4 bytes), payload length (4), generation (8), payload
//	payload: lines of a key, a space and a value. An empty value deletes the record. A snapshot begins with storeIDFormat.
//	mark:    a frame without a payload, whose generation has a flag
//
// The files of 0.4 have no store ID and no marks.
const (
	frameHeaderSize = 16
	storeIDFormat   = "store=%016x\n"
	storeIDSize     = len("store=\n") + 16

	// endFlag says that its file has no further frame.
	endFlag = 1 << 63
	// revocationFlag in firstFile also voids a frame of secondFile at its offset.
	revocationFlag = 1 << 62
	// MinGeneration exceeds those of 0.4, which starts at 1 in each directory.
	MinGeneration = 1 << 32

	// creationMark at the start of secondFile says that the first snapshot of firstFile may be torn. The store's ID follows,
	// so that the next process accepts that snapshot if it arrives late.
	creationMark = "new store\n"
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// ErrDamaged means that neither file has some part of the log.
var ErrDamaged = errors.New("both files of the VM store are damaged")

func getRecordSize(key string, value []byte) int {
	if value == nil {
		return 0
	}
	return len(key) + len(value) + len(" \n")
}

func appendRecord(payload []byte, key string, value []byte) []byte {
	return append(append(append(append(payload, key...), ' '), value...), '\n')
}

// getFrameSize includes the empty lines that align each header, so that it is in one sector and cannot be torn.
func getFrameSize(payloadSize int) int {
	return frameHeaderSize + (payloadSize+frameHeaderSize-1)/frameHeaderSize*frameHeaderSize
}

func encodeFrame(generation uint64, payload []byte) []byte {
	size := getFrameSize(len(payload))
	frame := binary.BigEndian.AppendUint32(make([]byte, 4, size+frameHeaderSize), uint32(size-frameHeaderSize))
	frame = append(binary.BigEndian.AppendUint64(frame, generation), payload...)
	frame = append(frame, bytes.Repeat([]byte{'\n'}, size-len(frame))...)
	binary.BigEndian.PutUint32(frame, crc32.Checksum(frame[4:], checksumTable))
	return frame
}

func encodeMark(generation, flag uint64) []byte { return encodeFrame(generation|flag, nil) }

// getGeneration returns that of the header at offset, without verifying it, or 0.
func getGeneration(content []byte, offset int) uint64 {
	if len(content)-offset < frameHeaderSize {
		return 0
	}
	return binary.BigEndian.Uint64(content[offset+8:])
}

// getFrame returns nil unless content has a valid frame of generation at offset.
func getFrame(content []byte, offset int, generation uint64) []byte {
	if generation == 0 || getGeneration(content, offset) != generation {
		return nil
	}
	content = content[offset:]
	size := frameHeaderSize + int64(binary.BigEndian.Uint32(content[4:]))
	if size > int64(len(content)) || crc32.Checksum(content[4:size], checksumTable) != binary.BigEndian.Uint32(content) {
		return nil
	}
	return content[:size]
}

// Version identifies a snapshot. ID and the order of Generation outlast a move to another directory. A store that 0.4 has
// created has the ID 0.
type Version struct{ ID, Generation uint64 }

// decodedLog has the committed frames of both files. It has none if the disk has no store.
type decodedLog struct {
	Version
	frames [][]byte
	// staged is the uncommitted frame of firstFile, or nil.
	staged []byte
	// size is the sum of the frames' sizes.
	size int
	// snapshotFile has the snapshot. It is secondFile if both do.
	snapshotFile FileIndex
	// isMirrored means that both files have every frame, and isRevoked that the log ends at a revocation mark.
	isMirrored, isRevoked bool
}

// decodeLog takes each frame from whichever file has it. A frame is appended to firstFile, and committed by appending it to
// secondFile. So the log ends at an end mark of secondFile, and at one of firstFile only where secondFile is damaged.
func decodeLog(contents [fileCount][]byte) (log decodedLog, _ error) {
	first, second := contents[firstFile], contents[secondFile]
	for file, content := range contents {
		if generation := getGeneration(content, 0); generation >= log.Generation && generation < revocationFlag && getFrame(content, 0, generation) != nil {
			log.Generation, log.snapshotFile = generation, FileIndex(file)
		}
	}
	if log.Generation == 0 {
		if rest, isNew := bytes.CutPrefix(second, []byte(creationMark)); isNew || isUnused(first) && isUnused(second) {
			log.ID, _ = parseStoreID(rest)
			return log, nil
		}
		return log, fmt.Errorf("%w: neither has a valid snapshot", ErrDamaged)
	}
	var hasMarks, wasInSecond bool
	log.ID, hasMarks = parseStoreID(getFrame(contents[log.snapshotFile], 0, log.Generation)[frameHeaderSize:])
	for log.isMirrored = true; getFrame(first, log.size, log.Generation|revocationFlag) == nil; {
		hasEnded := func(content []byte) bool {
			if hasMarks {
				return getFrame(content, log.size, log.Generation|endFlag) != nil
			}
			return !hasRemainsOfFrame(content, log.size, log.Generation)
		}
		staged, frame := getFrame(first, log.size, log.Generation), getFrame(second, log.size, log.Generation)
		if frame == nil {
			isEnd := (hasMarks || wasInSecond && len(second) >= log.size+len(staged)) && hasEnded(second)
			switch {
			// Only the last frame can be uncommitted.
			case staged != nil && (!isEnd || getFrame(first, log.size+len(staged), log.Generation) != nil):
			case len(log.frames) == 1 && isBeforeSnapshot(contents[firstFile+secondFile-log.snapshotFile], log.Generation):
				return log, nil
			case (isEnd || hasEnded(first)) && (hasMarks || !hasFrameAfter(first, log.size, log.Generation) && !hasFrameAfter(second, log.size, log.Generation)):
				log.staged = staged
				return log, nil
			default:
				return decodedLog{}, fmt.Errorf("%w: neither has a valid frame at offset %d", ErrDamaged, log.size)
			}
		}
		if wasInSecond, log.isMirrored = frame != nil, log.isMirrored && frame != nil && staged != nil; frame == nil {
			frame = staged
		}
		log.frames, log.size = append(log.frames, frame), log.size+len(frame)
	}
	log.isRevoked = true
	return log, nil
}

// isBeforeSnapshot reports whether the snapshot of generation has not reached content, so that no frame has followed it, and
// its end mark in the other file may be torn.
func isBeforeSnapshot(content []byte, generation uint64) bool {
	previous := getGeneration(content, 0)
	return previous < generation && getFrame(content, 0, previous) != nil || bytes.HasPrefix(content, []byte(creationMark))
}

func parseStoreID(content []byte) (id uint64, isFound bool) {
	_, err := fmt.Sscanf(string(content[:min(len(content), storeIDSize)]), storeIDFormat, &id)
	return id, err == nil
}

func isUnused(content []byte) bool {
	return !slices.ContainsFunc(content, func(value byte) bool { return value != 0 })
}

// hasRemainsOfFrame reports whether the header at offset has generation, or would be valid with it.
func hasRemainsOfFrame(content []byte, offset int, generation uint64) bool {
	if len(content)-offset < frameHeaderSize {
		return false
	}
	corrected := bytes.Clone(content[offset:])
	binary.BigEndian.PutUint64(corrected[8:], generation)
	return getGeneration(content, offset) == generation || getFrame(corrected, 0, generation) != nil
}

// hasFrameAfter reports whether a valid frame of generation begins after offset.
func hasFrameAfter(content []byte, offset int, generation uint64) bool {
	pattern := binary.BigEndian.AppendUint64(nil, generation)
	for offset++; offset+frameHeaderSize <= len(content); offset++ {
		distance := bytes.Index(content[offset+8:], pattern)
		if distance < 0 {
			return false
		}
		if offset += distance; getFrame(content, offset, generation) != nil {
			return true
		}
	}
	return false
}

// visitRecords passes a nil value for a deletion.
func visitRecords(frames [][]byte, visit func(key string, value []byte)) {
	for _, frame := range frames {
		for line := range bytes.Lines(frame[frameHeaderSize:]) {
			if key, value, isRecord := bytes.Cut(bytes.TrimSuffix(line, []byte{'\n'}), []byte{' '}); isRecord {
				visit(string(key), append([]byte(nil), value...))
			}
		}
	}
}
