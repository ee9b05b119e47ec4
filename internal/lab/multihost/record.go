package multihost

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/lab/history"
	"bilvane.example/evpn/internal/lab/plan"
	"bilvane.example/evpn/internal/lab/rendezvous"
)

const (
	// RecordExtension ends the name of the one file that each host writes.
	RecordExtension = ".reduced"
	recordVersion   = 3
	// HostsFileCopyCount is the number of hosts that save the hosts file. Copies on all would grow
	// with the square of their number.
	HostsFileCopyCount = 32
	maxRecordBytes     = 1 << 30
	// maxQueueingError covers the scheduling delay of the fastest exchange on a busy host.
	maxQueueingError = 2 * time.Millisecond
)

// Record is what one host contributes to the check. Its instants are on that host's clock.
type Record struct {
	Version  int    `json:"version"`
	Host     string `json:"host"`
	Scenario string `json:"scenario"`
	// HostsFile is empty on all but the first HostsFileCopyCount hosts.
	HostsFile string `json:"hosts_file,omitempty"`
	// Start is on the first host's clock, and identifies the run.
	Start       rendezvous.Start          `json:"start"`
	ClockBefore rendezvous.ClockEstimate  `json:"clock_before"`
	ClockAfter  *rendezvous.ClockEstimate `json:"clock_after,omitempty"`
	// Run covers this host's nodes. Its Faults hold only instants, in the order of the plan.
	Run history.Run `json:"run"`
	// Restarts lists when the host started its nodes again after losing them.
	Restarts []fabric.Instant `json:"restarts,omitempty"`
	Logs     []ReducedLog     `json:"logs"`
}

// ReducedLog is the output of archive.Codec.Encode.
type ReducedLog struct {
	Name string `json:"name"`
	Size int    `json:"size"`
	// Data follows the JSON in the file.
	Data []byte `json:"-"`
}

// SetClockAfter refuses an estimate whose round trip has grown by more than the drift that it would correct. A queue delays
// one direction only, whatever File.PathAsymmetry says.
func (record *Record) SetClockAfter(estimate rendezvous.ClockEstimate) error {
	before := record.ClockBefore
	if (estimate.RoundTrip-before.RoundTrip)/2 > plan.GetClockMargin(maxQueueingError, estimate.At.Sub(before.At)) {
		return fmt.Errorf("the round trip has grown from %v to %v", before.RoundTrip, estimate.RoundTrip)
	}
	record.ClockAfter = &estimate
	return nil
}

// getDrift returns how much the first host's clock gained on this one's between the two estimates.
func (record *Record) getDrift() (drift, interval time.Duration) {
	if record.ClockAfter == nil || record.ClockAfter.At <= record.ClockBefore.At {
		return 0, 1
	}
	return record.ClockAfter.Offset - record.ClockBefore.Offset, record.ClockAfter.At.Sub(record.ClockBefore.At)
}

// WriteFile saves record in directory, and returns the path and size of the file.
func (record *Record) WriteFile(directory string) (string, int, error) {
	record.Version = recordVersion
	var buffer bytes.Buffer
	writer := gzip.NewWriter(&buffer)
	err := json.NewEncoder(writer).Encode(record)
	for _, log := range record.Logs {
		_, writeErr := writer.Write(log.Data)
		err = errors.Join(err, writeErr)
	}
	if err = errors.Join(err, writer.Close()); err != nil {
		return "", 0, err
	}
	path := filepath.Join(directory, record.Host+RecordExtension)
	return path, buffer.Len(), os.WriteFile(path, buffer.Bytes(), 0o644)
}

func parseRecord(compressed []byte) (*Record, error) {
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(io.LimitReader(reader, maxRecordBytes))
	if err != nil {
		return nil, err
	}
	header, data, _ := bytes.Cut(data, []byte{'\n'})
	record := &Record{}
	if err := json.Unmarshal(header, record); err != nil {
		return nil, err
	}
	if record.Version != recordVersion {
		return nil, fmt.Errorf("format version %d, expected %d", record.Version, recordVersion)
	}
	for index := range record.Logs {
		log := &record.Logs[index]
		if log.Size < 0 || log.Size > len(data) {
			return nil, fmt.Errorf("log %s is truncated", log.Name)
		}
		log.Data, data = data[:log.Size], data[log.Size:]
	}
	return record, nil
}

// ReadRecord loads the file that WriteFile saved.
func ReadRecord(path string) (*Record, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	record, err := parseRecord(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return record, nil
}

// ReadRecords loads the records in and below each of paths.
func ReadRecords(paths []string) (records []*Record, err error) {
	for _, root := range paths {
		err := filepath.WalkDir(filepath.Clean(root)+string(filepath.Separator), func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() || !strings.HasSuffix(path, RecordExtension) {
				return err
			}
			record, err := ReadRecord(path)
			records = append(records, record)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return records, nil
}
