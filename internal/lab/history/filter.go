package history

import (
	"bytes"
	"encoding/gob"
	"slices"
)

// Filter returns a log in memory with the records of log for which isKept returns true.
func (log *Log) Filter(isKept func(record *Record) bool) (Log, error) {
	recorder := NewMemoryRecorder(log.Header)
	err := log.Visit(func(record *Record) {
		if isKept(record) {
			recorder.Append(record)
		}
	})
	// The zero at offset ends the log.
	return Log{Header: log.Header, Name: log.Name, records: slices.Clone(recorder.window[headerSize : recorder.offset+1])}, err
}

// encodedLog is a Log with exported fields.
type encodedLog struct {
	Header
	Name    string
	Records []byte
}

// GobEncode implements gob.GobEncoder.
func (log *Log) GobEncode() ([]byte, error) {
	var buffer bytes.Buffer
	err := gob.NewEncoder(&buffer).Encode(encodedLog{log.Header, log.Name, log.records})
	return buffer.Bytes(), err
}

// GobDecode implements gob.GobDecoder.
func (log *Log) GobDecode(data []byte) error {
	var decoded encodedLog
	err := gob.NewDecoder(bytes.NewReader(data)).Decode(&decoded)
	*log = Log{decoded.Header, decoded.Name, decoded.Records}
	return err
}
