package test

import (
	"bufio"
	"bytes"
	"fmt"
	"os/exec"
	"regexp"
	"strconv"
	"sync"
	"testing"
	"time"
)

// pingStream counts the replies to each echo request of one ping process.
type pingStream struct {
	t        *testing.T
	interval time.Duration
	mutex    sync.Mutex
	// replyCounts is indexed by the sequence number. longestGap is the longest time between two replies.
	replyCounts []int
	longestGap  time.Duration
}

var pingReply = regexp.MustCompile(`^\[([0-9.]+)\] \d+ bytes from .* icmp_seq=(\d+) `)

func startPingStream(client *namespace, ip string, interval time.Duration) *pingStream {
	command := exec.Command("ip", "netns", "exec", client.name, "ping", "-D", "-n", "-i", fmt.Sprint(interval.Seconds()), ip)
	output, err := command.StdoutPipe()
	requireNoError(client.t, err)
	startProcess(client.t, command)
	stream := &pingStream{t: client.t, interval: interval}
	go func() {
		previousAt := 0.0
		for lines := bufio.NewScanner(output); lines.Scan(); {
			fields := pingReply.FindStringSubmatch(lines.Text())
			if fields == nil {
				continue
			}
			at, _ := strconv.ParseFloat(fields[1], 64)
			sequence, _ := strconv.Atoi(fields[2])
			stream.mutex.Lock()
			stream.replyCounts = append(stream.replyCounts, make([]int, max(0, sequence+1-len(stream.replyCounts)))...)
			if stream.replyCounts[sequence]++; previousAt != 0 {
				stream.longestGap = max(stream.longestGap, time.Duration((at-previousAt)*float64(time.Second)))
			}
			stream.mutex.Unlock()
			previousAt = at
		}
	}()
	return stream
}

// getEnd returns 1 + the highest sequence number that has a reply.
func (stream *pingStream) getEnd() int {
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	return len(stream.replyCounts)
}

// waitForReplies waits for a sequence number 50 above after, and returns that.
func (stream *pingStream) waitForReplies(after int) (end int) {
	stream.t.Helper()
	expected := after + 50
	waitUntil(stream.t, "ping gets replies", func() bool { return stream.getEnd() >= expected })
	return expected
}

type pingReport struct {
	requestCount, lostCount, duplicateCount int
	longestGap                              time.Duration
}

// measure reports on the requests from before action until 50 replies after it.
func (stream *pingStream) measure(action func()) (report pingReport) {
	stream.t.Helper()
	first, startedAt := stream.waitForReplies(stream.getEnd()), time.Now()
	stream.mutex.Lock()
	stream.longestGap = 0
	stream.mutex.Unlock()
	action()
	end := stream.waitForReplies(first + int(time.Since(startedAt)/stream.interval))
	// These replies follow any that were overtaken.
	stream.waitForReplies(end)
	stream.mutex.Lock()
	defer stream.mutex.Unlock()
	for _, count := range stream.replyCounts[first:end] {
		report.lostCount, report.duplicateCount = report.lostCount+max(0, 1-count), report.duplicateCount+max(0, count-1)
	}
	report.requestCount, report.longestGap = end-first, stream.longestGap
	return report
}

func (report pingReport) String() string {
	return fmt.Sprintf("%d of %d requests lost, %d duplicates, longest gap %v", report.lostCount, report.requestCount, report.duplicateCount, report.longestGap.Round(100*time.Microsecond))
}

func TestPausedQEMUGuestLosesNoPacket(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "ping")
	client, host := newGuest(t, 1), newNamespace(t)
	nodes := newTestFabric(t)
	kernel := nodes.buildGuestImage()
	nodes.startTwoRacks()
	nodes.attachGuest(client, 1, "--vni 100 --ip 192.168.0.1")
	nodes.startDHCPServer(client)
	source := nodes.startQEMU(host, "vm0", kernel, "-S")
	nodes.expectCommand("vm attach --managed --interface vm0 --netns "+host.name+formatVMFlags(2, 2), 0, "attached")
	source.runMonitor("cont")
	waitUntil(t, "the guest has a lease", func() bool { return bytes.Contains(nodes.readFile("vm0.console"), []byte("guest is ready")) })
	nodes.expectCommand("vm pause"+formatVMFlags(2, 2), 2, "no migration of the VM from this rack is prepared")
	client.waitForSuccess("busybox nc -w 1 192.168.0.50 7 -e true")
	pings, stream := startPingStream(client, "192.168.0.50", 5*time.Millisecond), startEchoStream(client)

	// The client is in the destination rack, and then in the source rack. The last two moves are for comparison.
	for index, isPaused := range []bool{true, true, false, false} {
		from, to, name := 2-index%2, 1+index%2, fmt.Sprint("vm", index+1)
		destination := nodes.startQEMU(host, name, kernel, "-incoming unix:"+name+".incoming")
		nodes.expectCommand(fmt.Sprintf("vm prepare --to-admin rack%d.sock --to-rack %[1]d --to-interface %s", to, name)+formatVMFlags(from, 2), 0, "prepared")
		destination.runMonitor("info status")
		source.runMonitor("migrate_set_parameter max-bandwidth 10G")
		stream.waitForProgress("before the migration")
		report := pings.measure(func() {
			if isPaused {
				nodes.expectCommand("vm pause"+formatVMFlags(from, 2), 0, "paused")
			}
			source.runMonitor("migrate -d unix:" + name + ".incoming")
			nodes.expectCommand("vm wait --timeout 50s"+formatVMFlags(to, 2), 0, "durable")
		})
		if t.Logf("to rack %d, paused %v: %v", to, isPaused, report); report.duplicateCount > 0 || isPaused && report.lostCount > 0 {
			t.Error("expected no duplicate, and no loss after a pause")
		}
		stream.waitForProgress("of TCP during the migration")
		requireNoError(t, source.command.Process.Kill())
		nodes.expectCommand("vm detach --migration"+formatVMFlags(from, 2), 0, "detached")
		source = destination
	}
}
