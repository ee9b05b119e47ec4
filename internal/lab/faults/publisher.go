package faults

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/api/fabric"
)

// Publisher changes the faults of a running lab. Several goroutines and processes may do so at once.
type Publisher struct {
	*labFiles
	// mutex excludes other goroutines, which a file lock on a shared descriptor does not.
	mutex sync.Mutex
	// LocalIP, if set, limits wake-ups to the nodes at that address. Other hosts wake their own.
	LocalIP fabric.IPv4
}

// CreatePublisher writes directory and an empty list of faults to labDirectory, before nodes start.
func CreatePublisher(labDirectory string, directory *Directory) (*Publisher, error) {
	nodes, err := json.Marshal(directoryDocument{directory.roundTrips, directory.nodes})
	err = errors.Join(err,
		replaceFile(filepath.Join(labDirectory, directoryFile), nodes),
		replaceFile(filepath.Join(labDirectory, faultsFile), nil),
		replaceFile(filepath.Join(labDirectory, generationFile), make([]byte, directory.getGenerationFileSize())))
	if err != nil {
		return nil, fmt.Errorf("create lab conditions: %w", err)
	}
	return OpenPublisher(labDirectory)
}

// OpenPublisher opens the conditions of a lab that another process created.
func OpenPublisher(labDirectory string) (*Publisher, error) {
	files, err := openLabFiles(labDirectory)
	if err != nil {
		return nil, err
	}
	return &Publisher{labFiles: files}, nil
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
	latest := publisher.getCounter(len(publisher.directory.nodes))
	list := FaultList{Generation: latest.Load()}
	if list.Faults, err = publisher.GetFaults(); err != nil {
		return err
	}
	changed, err := update(&list)
	if err != nil {
		return err
	}
	if err := publisher.writeFaults(list.Faults); err != nil {
		return fmt.Errorf("publish faults: %w", err)
	}
	endpoints := slices.DeleteFunc(publisher.directory.GetNodesToWake(changed), func(endpoint fabric.Endpoint) bool {
		return publisher.LocalIP != 0 && endpoint.IP != publisher.LocalIP
	})
	latest.Store(list.Generation)
	for _, index := range publisher.directory.listAffectedIndexes(&changed) {
		publisher.getCounter(index).Store(list.Generation)
	}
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
