package conditions

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/internal/fabric"
)

// The files in a lab's directory. A publisher replaces faultsFile atomically, then raises the
// counter in generationFile, which every node has mapped: noticing a change costs one memory load,
// and publishing one wakes nobody.
const (
	directoryFile  = "conditions-nodes.json"
	faultsFile     = "conditions-faults.json"
	generationFile = "conditions-generation"
	generationSize = 8
)

type directoryDocument struct {
	SiteRTT time.Duration `json:"site_rtt"`
	Nodes   []Node        `json:"nodes"`
}

// Subscriber is the Source of a node in a running lab.
type Subscriber struct {
	labDirectory string
	directory    *Directory
	file         *os.File
	mapping      []byte
}

// Subscribe opens the conditions that CreatePublisher wrote to labDirectory.
func Subscribe(labDirectory string) (*Subscriber, error) {
	var document directoryDocument
	if err := readDocument(filepath.Join(labDirectory, directoryFile), &document); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(labDirectory, generationFile), os.O_RDWR, 0)
	if err != nil {
		return nil, fmt.Errorf("open lab conditions: %w", err)
	}
	mapping, err := mapGeneration(file)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("map %s: %w", file.Name(), err), file.Close())
	}
	return &Subscriber{labDirectory, NewDirectory(document.Nodes, document.SiteRTT), file, mapping}, nil
}

func mapGeneration(file *os.File) ([]byte, error) {
	information, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if information.Size() != generationSize {
		return nil, fmt.Errorf("size is %d bytes, expected %d", information.Size(), generationSize)
	}
	return unix.Mmap(int(file.Fd()), 0, generationSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

// GetDirectory returns the lab's nodes.
func (subscriber *Subscriber) GetDirectory() *Directory { return subscriber.directory }

func (subscriber *Subscriber) getCounter() *atomic.Uint64 {
	return (*atomic.Uint64)(unsafe.Pointer(&subscriber.mapping[0]))
}

// GetGeneration implements Source.
func (subscriber *Subscriber) GetGeneration() uint64 { return subscriber.getCounter().Load() }

// GetFaults implements Source.
func (subscriber *Subscriber) GetFaults() ([]Fault, error) {
	list, err := subscriber.readFaults()
	return list.Faults, err
}

func (subscriber *Subscriber) readFaults() (list FaultList, err error) {
	err = readDocument(filepath.Join(subscriber.labDirectory, faultsFile), &list)
	return list, err
}

// Close unmaps the counter. No Emulator may use the subscriber afterwards.
func (subscriber *Subscriber) Close() error {
	return errors.Join(unix.Munmap(subscriber.mapping), subscriber.file.Close())
}

// Publisher changes the faults of a running lab. Several goroutines and processes may do so at once.
type Publisher struct {
	*Subscriber
	// mutex excludes other goroutines, which a file lock on a shared descriptor does not.
	mutex sync.Mutex
	// LocalIP, if set, limits wake-ups to the nodes at that address. Other hosts wake their own.
	LocalIP fabric.IPv4
}

// CreatePublisher writes directory and an empty list of faults to labDirectory, before nodes start.
func CreatePublisher(labDirectory string, directory *Directory) (*Publisher, error) {
	err := errors.Join(
		writeDocument(filepath.Join(labDirectory, directoryFile), directoryDocument{directory.siteRTT, directory.nodes}),
		writeDocument(filepath.Join(labDirectory, faultsFile), FaultList{}),
		replaceFile(filepath.Join(labDirectory, generationFile), make([]byte, generationSize)))
	if err != nil {
		return nil, fmt.Errorf("create lab conditions: %w", err)
	}
	return OpenPublisher(labDirectory)
}

// OpenPublisher opens the conditions of a lab that another process created.
func OpenPublisher(labDirectory string) (*Publisher, error) {
	subscriber, err := Subscribe(labDirectory)
	if err != nil {
		return nil, err
	}
	return &Publisher{Subscriber: subscriber}, nil
}

// Add activates fault. When it returns, no node sends or receives a packet that fault drops.
func (publisher *Publisher) Add(fault Fault) (id FaultID, err error) {
	err = publisher.updateFaults(func(list *FaultList) (Fault, error) {
		id = list.Add(fault)
		return fault, nil
	})
	return id, err
}

// Remove undoes the fault id.
func (publisher *Publisher) Remove(id FaultID) error {
	return publisher.updateFaults(func(list *FaultList) (Fault, error) {
		fault, isActive := list.Remove(id)
		if !isActive {
			return fault, fmt.Errorf("fault %d is not active", id)
		}
		return fault, nil
	})
}

func (publisher *Publisher) updateFaults(update func(list *FaultList) (changed Fault, err error)) (err error) {
	publisher.mutex.Lock()
	defer publisher.mutex.Unlock()
	descriptor := int(publisher.file.Fd())
	if err := unix.Flock(descriptor, unix.LOCK_EX); err != nil {
		return fmt.Errorf("lock %s: %w", publisher.file.Name(), err)
	}
	defer func() { err = errors.Join(err, unix.Flock(descriptor, unix.LOCK_UN)) }()
	list, err := publisher.readFaults()
	if err != nil {
		return err
	}
	changed, err := update(&list)
	if err != nil {
		return err
	}
	if err := writeDocument(filepath.Join(publisher.labDirectory, faultsFile), list); err != nil {
		return fmt.Errorf("publish faults: %w", err)
	}
	endpoints := slices.DeleteFunc(publisher.directory.GetNodesToWake(changed), func(endpoint fabric.Endpoint) bool {
		return publisher.LocalIP != 0 && endpoint.IP != publisher.LocalIP
	})
	publisher.getCounter().Store(list.Generation)
	return wakeNodes(endpoints)
}

func wakeNodes(endpoints []fabric.Endpoint) error {
	if len(endpoints) == 0 {
		return nil
	}
	socket, err := net.ListenUDP("udp4", nil)
	if err != nil {
		return fmt.Errorf("open socket to wake nodes: %w", err)
	}
	for _, endpoint := range endpoints {
		_, sendErr := socket.WriteToUDPAddrPort([]byte(wakePayload), endpoint.AddrPort())
		err = errors.Join(err, sendErr)
	}
	return errors.Join(err, socket.Close())
}

func readDocument(path string, document any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return fmt.Errorf("read lab conditions: %w", err)
	}
	if err := json.Unmarshal(data, document); err != nil {
		return fmt.Errorf("parse %s: %w", path, err)
	}
	return nil
}

func writeDocument(path string, document any) error {
	data, err := json.Marshal(document)
	if err != nil {
		return err
	}
	return replaceFile(path, data)
}

// replaceFile is atomic for readers. It does not sync, because conditions end with the lab.
func replaceFile(path string, data []byte) error {
	if err := os.WriteFile(path+".new", data, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
