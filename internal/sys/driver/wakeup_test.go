package driver

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
)

const (
	strategyVariable = "EVPN_WAKE_UP_STRATEGY"
	wakeUpInterval   = 50 * time.Millisecond
	livenessCount    = 9
	warmUpDuration   = time.Second
	measuredDuration = 3 * time.Second
)

// BenchmarkWakeUp compares ways to wait, in 100 processes with GOMAXPROCS=1. Every 50 ms a process
// wakes once for a timer, to send 9 liveness datagrams to itself, and once for a data datagram.
// Run it with -benchtime 1x.
func BenchmarkWakeUp(b *testing.B) {
	for _, strategy := range []string{"driver", "scheduler_call", "blocking_call", "blocking_raw_call", "net_package"} {
		b.Run(strategy, func(b *testing.B) { measureStrategy(b, strategy) })
	}
}

func measureStrategy(b *testing.B, strategy string) {
	const processCount = 100
	outputs, endpoints := make([]io.Reader, processCount), make([]fabric.Endpoint, processCount)
	for index := range processCount {
		child := exec.Command(os.Args[0], "-test.run=^$", "-test.bench=^BenchmarkWaitingProcess$", "-test.benchtime=1x")
		child.Env = []string{"GOMAXPROCS=1", strategyVariable + "=" + strategy}
		output, err := child.StderrPipe()
		requireNoError(b, err)
		requireNoError(b, child.Start())
		b.Cleanup(func() {
			_ = child.Process.Kill()
			_ = child.Wait()
		})
		outputs[index], endpoints[index].IP = bufio.NewReader(output), loopbackIP
		_, err = fmt.Fscanln(outputs[index], &endpoints[index].Port)
		requireNoError(b, err)
	}
	socket, _ := listenUDP(b)
	for range (warmUpDuration+measuredDuration)/wakeUpInterval + 4 {
		time.Sleep(wakeUpInterval)
		for _, endpoint := range endpoints {
			_, err := socket.WriteToUDPAddrPort([]byte{1}, endpoint.AddrPort())
			requireNoError(b, err)
		}
	}
	var cpuTotal, switchTotal float64
	for _, output := range outputs {
		var cpu, switches float64
		_, err := fmt.Fscanln(output, &cpu, &switches)
		requireNoError(b, err)
		cpuTotal, switchTotal = cpuTotal+cpu, switchTotal+switches
	}
	wakeUpCount := float64(processCount * 2 * measuredDuration / wakeUpInterval)
	b.ReportMetric(cpuTotal/1000/wakeUpCount, "cpu-µs/wake-up")
	b.ReportMetric(switchTotal/wakeUpCount, "switches/wake-up")
}

// newUsageReporter returns a function for each tick. It prints the usage of the measured period once.
func newUsageReporter() func() {
	var before, after unix.Rusage
	tick := time.Duration(0)
	return func() {
		switch tick += wakeUpInterval; tick {
		case warmUpDuration:
			_ = unix.Getrusage(unix.RUSAGE_SELF, &before)
		case warmUpDuration + measuredDuration:
			_ = unix.Getrusage(unix.RUSAGE_SELF, &after)
			fmt.Fprintln(os.Stderr, after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano(),
				after.Nvcsw+after.Nivcsw-before.Nvcsw-before.Nivcsw)
		}
	}
}

// BenchmarkWaitingProcess is the child process of BenchmarkWakeUp, which kills it.
func BenchmarkWaitingProcess(b *testing.B) {
	strategy := os.Getenv(strategyVariable)
	switch strategy {
	case "":
		b.Skip("only BenchmarkWakeUp starts this benchmark")
	case "net_package":
		waitWithNetPackage(b)
	}
	driver, reportUsage, payload := openDriver(b), newUsageReporter(), make([]byte, 24)
	fmt.Fprintln(os.Stderr, driver.local.Port)
	deadline := Now().Add(rand.N(wakeUpInterval))
	driver.machine = &scriptedMachine{onAdvance: func(now fabric.Instant) fabric.Instant {
		if strategy == "scheduler_call" {
			_, _, _ = unix.Syscall(unix.SYS_GETPID, 0, 0, 0)
		}
		if now >= deadline {
			deadline = deadline.Add(wakeUpInterval)
			for range livenessCount {
				driver.Send(node.LivenessChannel, driver.local, payload)
			}
			reportUsage()
		}
		return deadline
	}}
	descriptor := &unix.PollFd{Fd: int32(driver.pollFD), Events: unix.POLLIN}
	if strategy == "driver" || strategy == "scheduler_call" {
		requireNoError(b, driver.Run(context.Background(), driver.machine))
	}
	descriptor.Fd = int32(driver.pollFD)
	for {
		requireNoError(b, driver.runUntilIdle())
		if strategy == "blocking_call" {
			_, _, _ = unix.Syscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(descriptor)), 1, 0, 0, 0, 0)
		} else {
			_, _, _ = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(descriptor)), 1, 0, 0, 0, 0)
		}
	}
}

func waitWithNetPackage(b *testing.B) {
	data, dataEndpoint := listenUDP(b)
	liveness, livenessEndpoint := listenUDP(b)
	fmt.Fprintln(os.Stderr, dataEndpoint.Port)
	for _, socket := range []*net.UDPConn{data, liveness} {
		go func() { _, _ = io.Copy(io.Discard, socket) }()
	}
	reportUsage, payload := newUsageReporter(), make([]byte, 24)
	time.Sleep(rand.N(wakeUpInterval))
	for range time.Tick(wakeUpInterval) {
		for range livenessCount {
			_, _ = data.WriteToUDPAddrPort(payload, livenessEndpoint.AddrPort())
		}
		reportUsage()
	}
}
