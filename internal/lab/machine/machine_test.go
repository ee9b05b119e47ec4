package machine

import (
	"net"
	"os"
	"sync"
	"testing"
)

func TestPortRangesAreDisjointAndSkipBoundPorts(t *testing.T) {
	const count = 100
	first, err := ReservePorts(count)
	if err != nil {
		t.Fatal(err)
	}
	second, err := ReservePorts(count)
	if err != nil {
		t.Fatal(err)
	}
	defer second.Release()
	if first.Base < second.Base+count && second.Base < first.Base+count {
		t.Errorf("the ranges at %d and %d overlap", first.Base, second.Base)
	}
	boundPort := first.Base + 1
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: int(boundPort)})
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	first.Release()
	third, err := ReservePorts(count)
	if err != nil {
		t.Fatal(err)
	}
	defer third.Release()
	if third.Base <= boundPort && boundPort < third.Base+count {
		t.Errorf("the range at %d holds the bound port %d", third.Base, boundPort)
	}
}

func TestOnlyAbandonedDirectoriesAreRemoved(t *testing.T) {
	parent := t.TempDir()
	createDirectory := func(isKept bool) *LockedDirectory {
		directory, err := CreateTemporaryDirectory(parent, isKept)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { directory.lock.Close() })
		return directory
	}
	running, kept, abandoned := createDirectory(false), createDirectory(true), createDirectory(false)
	kept.lock.Close()
	abandoned.lock.Close()
	removeStaleDirectories(parent)
	for directory, isExpected := range map[*LockedDirectory]bool{running: true, kept: true, abandoned: false} {
		if _, err := os.Stat(directory.Path); (err == nil) != isExpected {
			t.Errorf("stat of %+v: %v", directory, err)
		}
	}
}

func TestConcurrentLabsAllGetPorts(t *testing.T) {
	var group sync.WaitGroup
	for range 4 {
		group.Go(func() {
			if ports, err := ReservePorts(1000); err != nil {
				t.Error(err)
			} else {
				t.Cleanup(ports.Release)
			}
		})
	}
	group.Wait()
}
