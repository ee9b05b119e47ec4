package faults

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/api/fabric"
)

// The files in a lab's directory. A publisher replaces faultsFile atomically, then raises the counters
// of the affected nodes in generationFile, which every node has mapped: noticing a change costs one
// memory load, and publishing one wakes nobody.
const (
	directoryFile = "conditions-nodes.json"
	// faultsFile has one line per active fault.
	faultsFile = "conditions-faults.jsonl"
	// generationFile has one counter per node of the directory, and then the latest generation.
	generationFile = "conditions-generation"
	counterSize    = 8
)

type directoryDocument struct {
	RoundTrips
	Nodes []Node `json:"nodes"`
}

func (directory *Directory) getGenerationFileSize() int {
	return (len(directory.nodes) + 1) * counterSize
}

// labFiles is one process's view of those files.
type labFiles struct {
	labDirectory string
	directory    *Directory
	file         *os.File
	mapping      []byte
	// parsed holds the faults of the last read by their lines, so that each is parsed once.
	parsed map[string]Fault
}

func openLabFiles(labDirectory string) (*labFiles, error) {
	var document directoryDocument
	path := filepath.Join(labDirectory, directoryFile)
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read lab conditions: %w", err)
	}
	if err := json.Unmarshal(data, &document); err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	files := &labFiles{labDirectory: labDirectory, directory: NewDirectory(document.Nodes, document.RoundTrips)}
	if files.file, err = os.OpenFile(filepath.Join(labDirectory, generationFile), os.O_RDWR, 0); err != nil {
		return nil, fmt.Errorf("open lab conditions: %w", err)
	}
	if files.mapping, err = mapFile(files.file, files.directory.getGenerationFileSize()); err != nil {
		return nil, errors.Join(fmt.Errorf("map %s: %w", files.file.Name(), err), files.file.Close())
	}
	return files, nil
}

func mapFile(file *os.File, size int) ([]byte, error) {
	information, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if information.Size() != int64(size) {
		return nil, fmt.Errorf("size is %d bytes, expected %d", information.Size(), size)
	}
	return unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

// GetDirectory returns the lab's nodes.
func (files *labFiles) GetDirectory() *Directory { return files.directory }

func (files *labFiles) getCounter(index int) *atomic.Uint64 {
	return (*atomic.Uint64)(unsafe.Pointer(&files.mapping[index*counterSize]))
}

// GetFaults implements Source.
func (files *labFiles) GetFaults() ([]Fault, error) {
	path := filepath.Join(files.labDirectory, faultsFile)
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read lab conditions: %w", err)
	}
	var faults []Fault
	parsed := map[string]Fault{}
	for line := range bytes.Lines(data) {
		fault, isParsed := files.parsed[string(line)]
		if !isParsed {
			if err := json.Unmarshal(line, &fault); err != nil {
				return nil, fmt.Errorf("parse %s: %w", path, err)
			}
		}
		faults, parsed[string(line)] = append(faults, fault), fault
	}
	files.parsed = parsed
	return faults, nil
}

func (files *labFiles) writeFaults(faults []Fault) error {
	var lines bytes.Buffer
	encoder := json.NewEncoder(&lines)
	for index := range faults {
		if err := encoder.Encode(&faults[index]); err != nil {
			return err
		}
	}
	return replaceFile(filepath.Join(files.labDirectory, faultsFile), lines.Bytes())
}

// Close unmaps the counters. No Emulator may use them afterwards.
func (files *labFiles) Close() error {
	return errors.Join(unix.Munmap(files.mapping), files.file.Close())
}

// replaceFile is atomic for readers. It does not sync, because conditions end with the lab.
func replaceFile(path string, data []byte) error {
	if err := os.WriteFile(path+".new", data, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// Subscriber is the Source of a node in a running lab.
type Subscriber struct {
	*labFiles
	generation *atomic.Uint64
}

// Subscribe opens the conditions that CreatePublisher wrote to labDirectory, for the node at self.
func Subscribe(labDirectory string, self fabric.Endpoint) (*Subscriber, error) {
	files, err := openLabFiles(labDirectory)
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(files.directory.nodes, func(member Node) bool { return member.Endpoint == self })
	if index < 0 {
		// A node that was added to a running lab follows every change.
		index = len(files.directory.nodes)
	}
	return &Subscriber{files, files.getCounter(index)}, nil
}

// GetGeneration implements Source.
func (subscriber *Subscriber) GetGeneration() uint64 { return subscriber.generation.Load() }
