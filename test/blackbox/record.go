package main

import (
	"bufio"
	"encoding/gob"
	"errors"
	"os"
	"time"
)

// Record is the checker's only input. Times are monotonic offsets from the start of the harness.
type Record struct {
	Options                        Options
	WallClock                      int64              // Unix time in nanoseconds at offset 0
	Links                          [nodeCount]NodeSet // by rack: its switches
	VMs                            []VM
	Flows                          []Flow
	Faults                         []Fault
	Frames                         []Frame // the index is the frame ID
	Hops                           []Hop
	Receipts                       []Receipt
	Acknowledgements               []Acknowledgement
	Detections                     []Detection
	Samples                        []Sample
	StateReads                     []StateRead
	Migrations                     []Migration
	Lookups                        []Lookup
	StorageFailures                []StorageFailure
	PacketFlows                    []PacketFlow
	Packets                        []Packet // the index is the packet ID
	PacketReceipts                 []PacketReceipt
	ARPReceipts                    []ARPReceipt
	Assignments                    []Assignment
	AddressQueries                 []AddressQuery
	WatchLines                     []WatchLine
	WatchExits                     []WatchExit
	Overload                       Overload
	Cleartexts                     []Cleartext
	SealedPacketCount, ReplayCount int
	FinalReadStart                 time.Duration // replaces the convergence deadline with Options.IgnoresDeadlines
	Bursts                         []Burst
	Stalls                         []Stall
	LoadStart, LoadEnd             time.Duration
	End                            time.Duration
	StealPercent                   float64
	MaxRunnableCounts              map[time.Duration]float64 // threads of the whole host, by second; the product's timers depend on it
	IdleCoreCounts                 map[time.Duration]float64 // of the cores that the harness may use, by second
	MaxLoadAverage                 float64
}

// Role is what the workload does with a VM.
type Role int

const (
	roleGuest    Role = iota // stationary, sends and receives frames through a TAP device
	roleMobile               // emulated by its rack; migrates, and is deleted and created again
	roleDetached             // created, then detached without a withdrawal, so that no rack announces it again
	roleMigrant              // has two TAP devices, and alternates between them in prepared migrations
)

// VM is one address and its true locations. Number gives the MAC and IP, which repeat across tenant segments.
type VM struct {
	VNI, Number int
	Role        Role
	IsManaged   bool
	Locations   []Location
}

// indexVMs returns the index of each VM by its VNI and number.
func indexVMs(vms []VM) map[[2]int]int {
	indexes := map[[2]int]int{}
	for index, vm := range vms {
		indexes[[2]int{vm.VNI, vm.Number}] = index
	}
	return indexes
}

// Location is one attach call, from Start to Attached. Rack 0 means deleted or not yet created.
type Location struct {
	Rack            int
	Start, Attached time.Duration
	Sequence        uint64
}

// StateRead is one answer of vm/wait or vm/list. Location indexes the stay that the rack was asked about.
type StateRead struct {
	VM, Location, Rack int
	Start, End         time.Duration
	State, Expected    string
	IsFinal            bool
}

// StorageFailure is a call of Rack that has failed with the error code storage_failed.
type StorageFailure struct {
	At      time.Duration
	Rack    int
	Message string
}

// Migration is one prepared migration. Its guest reads Device no more after StoppedAt.
type Migration struct {
	VM, From, To, Device        int
	Start, StoppedAt, ResumedAt time.Duration
}

// Lookup is one run of "evpn locate" after the convergence deadline.
type Lookup struct {
	VM, ExitCode int
	Output       string
}

// Flow is a periodic stream from the guest Source to the address Number in Racks, or a broadcast.
type Flow struct {
	Source, Number int
	Racks          NodeSet
	IsBroadcast    bool
}

// Frame belongs to Flow, or is a single frame for the mobile VM or migrant Target if Flow is negative.
type Frame struct {
	At                   time.Duration
	Flow, Source, Target int
}

// Hop is one underlay datagram with a test frame. Racks holds the destinations that a tunnel header names.
type Hop struct {
	At                   time.Duration
	Frame, VNI, From, To int
	Racks                NodeSet
	IsDropped            bool
}

// Receipt is a frame on a guest's TAP device. IsStopped means that the guest did not run on that device.
type Receipt struct {
	Frame, VM, Device int
	IsStopped         bool
	At                time.Duration
}

// Acknowledgement is an accepted verdict that reached a rack.
type Acknowledgement struct {
	At       time.Duration
	VM       int
	Sequence uint64
}

// Detection is a BFD packet whose state has left Up.
type Detection struct {
	At       time.Duration
	From, To int
}

// Entry is one row of a node's table. Rack is 0 if the row is absent or withdrawn.
type Entry struct {
	VM, Rack    int
	Sequence    uint64
	WithdrawnAt uint32
}

// isTimeout reports whether withdrawnAt is that of a timeout. A deletion has an odd one.
func isTimeout(withdrawnAt uint32) bool { return withdrawnAt != 0 && withdrawnAt%2 == 0 }

// Sample is one read of a node's tables. Changes is relative to the node's previous sample.
type Sample struct {
	Node, PID   int
	Start, End  time.Duration
	IsServing   bool
	Changes     []Entry
	NextHops    [nodeCount]NodeSet // by rack
	StaticCount int                // negative if not read
	// HasStaticTimeout means that staticVNI has the tombstone of a timeout. It is read only with aging.
	HasStaticTimeout bool
}

// Stall is a late wake-up of the harness, which indicates a noisy host.
type Stall struct{ At, Duration time.Duration }

// Burst is over 500 packets from one node within 100 ms, which can delay the underlay. Counts is by packet type.
type Burst struct {
	At     time.Duration
	From   int
	Counts map[string]int
}

func saveRecord(path string, record *Record) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(gob.NewEncoder(file).Encode(record), file.Close())
}

func loadRecord(path string) *Record {
	file, record := requireValue(os.Open(path)), &Record{}
	defer file.Close()
	requireSuccess(gob.NewDecoder(bufio.NewReader(file)).Decode(record))
	if record.WallClock == 0 {
		requireSuccess(errors.New(path + " has no WallClock: an earlier version of blackbox wrote it"))
	}
	return record
}
