package test

import (
	"encoding/binary"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"
)

const (
	flowInterval = 5 * time.Millisecond
	// flowPortCount spreads the flows between two guests over the links and next hops.
	flowPortCount, firstFlowPort = 4, 7100
)

// flowName identifies the datagrams that one guest gets from another on one port.
type flowName struct {
	source, destination, port int
}

// flowMesh sends numbered UDP datagrams from each guest to every other, as unicast and as broadcast.
type flowMesh struct {
	t     *testing.T
	mutex sync.Mutex
	// sentCount is the number of datagrams of each flow, of which reportedCount were covered by takeReport.
	sentCount, reportedCount uint32
	arrivalCounts            map[flowName]map[uint32]int
	// longestIdleTime is the longest time between two arrivals of a flow since the last report.
	longestIdleTime time.Duration
	arrivedAt       map[flowName]time.Time
}

// flowReport measures longestLoss in consecutive lost datagrams, so a stall of the test's process adds nothing to it.
// longestIdleTime includes such stalls, and the time for which a guest queues datagrams while it resolves an IP.
type flowReport struct {
	longestLoss, longestIdleTime         time.Duration
	sentCount, lostCount, duplicateCount int
}

func (report flowReport) String() string {
	return fmt.Sprintf("longest loss %v, longest silence %v; %d of %d datagrams lost, %d duplicated",
		report.longestLoss, report.longestIdleTime.Round(time.Millisecond), report.lostCount, report.sentCount, report.duplicateCount)
}

// startFlowMesh expects guests[N] to be newGuest(N + 1).
func startFlowMesh(t *testing.T, guests []*namespace) *flowMesh {
	mesh := &flowMesh{t: t, arrivalCounts: map[flowName]map[uint32]int{}, arrivedAt: map[flowName]time.Time{}}
	targets := map[*net.UDPConn][]*net.UDPAddr{}
	var receivers []func()
	for local, guest := range guests {
		for port := firstFlowPort; port <= firstFlowPort+flowPortCount; port++ {
			connection, isBroadcast := guest.listenUDP(port), port == firstFlowPort+flowPortCount
			receivers = append(receivers, func() { mesh.receiveDatagrams(connection, flowName{0, local + 1, port}) })
			for remote := range guests {
				if remote != local {
					mesh.arrivalCounts[flowName{remote + 1, local + 1, port}] = map[uint32]int{}
					targets[connection] = append(targets[connection], &net.UDPAddr{IP: net.IPv4(192, 168, 0, byte(remote+1)), Port: port})
				}
			}
			if isBroadcast {
				targets[connection] = []*net.UDPAddr{{IP: net.IPv4(192, 168, 0, 255), Port: port}}
			}
		}
	}
	for _, receive := range receivers {
		go receive()
	}
	go mesh.sendDatagrams(targets)
	return mesh
}

func (mesh *flowMesh) sendDatagrams(targets map[*net.UDPConn][]*net.UDPAddr) {
	ticker := time.NewTicker(flowInterval)
	defer ticker.Stop()
	for number := uint32(0); mesh.t.Context().Err() == nil; number++ {
		for connection, addresses := range targets {
			for _, address := range addresses {
				_, _ = connection.WriteToUDP(binary.BigEndian.AppendUint32(nil, number), address) // A failure counts as a loss.
			}
		}
		mesh.mutex.Lock()
		mesh.sentCount++
		mesh.mutex.Unlock()
		<-ticker.C
	}
}

// receiveDatagrams ignores the guest's own broadcasts, which its kernel loops back.
func (mesh *flowMesh) receiveDatagrams(connection *net.UDPConn, name flowName) {
	var number [4]byte
	for {
		_, sender, err := connection.ReadFromUDP(number[:])
		if err != nil {
			return
		}
		name.source = int(sender.IP.To4()[3])
		mesh.mutex.Lock()
		if counts := mesh.arrivalCounts[name]; counts != nil {
			counts[binary.BigEndian.Uint32(number[:])]++
			if previous, hasArrival := mesh.arrivedAt[name]; hasArrival {
				mesh.longestIdleTime = max(mesh.longestIdleTime, time.Since(previous))
			}
			mesh.arrivedAt[name] = time.Now()
		}
		mesh.mutex.Unlock()
	}
}

// waitForDelivery returns the number of a datagram that was sent after the call and has arrived on every flow.
func (mesh *flowMesh) waitForDelivery() (number uint32) {
	mesh.t.Helper()
	mesh.mutex.Lock()
	number = mesh.sentCount + 1
	mesh.mutex.Unlock()
	waitUntil(mesh.t, "every flow delivers", func() bool {
		mesh.mutex.Lock()
		defer mesh.mutex.Unlock()
		for candidate := number; candidate < mesh.sentCount; candidate++ {
			if mesh.isDelivered(candidate) {
				number = candidate
				return true
			}
		}
		return false
	})
	return number
}

func (mesh *flowMesh) isDelivered(number uint32) bool {
	for _, counts := range mesh.arrivalCounts {
		if counts[number] == 0 {
			return false
		}
	}
	return true
}

// takeReport covers the time from the previous report until every flow delivers, so no gap spans two reports.
func (mesh *flowMesh) takeReport() (report flowReport) {
	mesh.t.Helper()
	end := mesh.waitForDelivery()
	mesh.mutex.Lock()
	defer mesh.mutex.Unlock()
	for _, counts := range mesh.arrivalCounts {
		var gap time.Duration
		for number := mesh.reportedCount; number < end; number++ {
			if report.sentCount++; counts[number] > 0 {
				gap, report.duplicateCount = 0, report.duplicateCount+counts[number]-1
			} else {
				gap, report.lostCount = gap+flowInterval, report.lostCount+1
			}
			report.longestLoss = max(report.longestLoss, gap)
		}
	}
	report.longestIdleTime, mesh.longestIdleTime, mesh.reportedCount = mesh.longestIdleTime, 0, end
	return report
}
