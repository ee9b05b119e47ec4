package agenttest

import (
	"sync"
	"testing/synctest"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/agent"
	"bilvane.example/evpn/internal/agent/vmstore"
	"bilvane.example/evpn/internal/sys/driver"
)

// Process runs an agent whose loop is the test's goroutine.
type Process struct {
	*agent.Agent
	loop queuedLoop
	disk vmstore.Disk
}

// StartProcess sets Loop and Disk of options.
func StartProcess(options agent.Options, disk *Disk) (_ *Process, err error) {
	process := &Process{disk: disk.Open()}
	options.Loop, options.Disk = &process.loop, process.disk
	process.Agent, err = agent.Start(options)
	return process, err
}

// RunTasks runs the functions that wait for the loop, until each other goroutine of the bubble is blocked.
func (process *Process) RunTasks(now fabric.Instant) {
	for synctest.Wait(); process.loop.hasTasks(); synctest.Wait() {
		next := process.loop.takeTask()
		next.function(now)
		next.result <- nil
	}
}

// HasTasks reports whether a function waits for the loop.
func (process *Process) HasTasks() bool { return process.loop.hasTasks() }

// Stop ends the process as SIGTERM does. The clock of the bubble advances if the disk is stalled.
func (process *Process) Stop() {
	process.loop.stop()
	process.Close()
}

// Kill ends the process as SIGKILL does.
func (process *Process) Kill() {
	process.disk.Close()
	process.Stop()
}

// queuedLoop implements agent.Loop.
type queuedLoop struct {
	mutex     sync.Mutex
	tasks     []task
	isStopped bool
}

type task struct {
	function func(fabric.Instant)
	result   chan error
}

func (loop *queuedLoop) Do(function func(fabric.Instant)) error {
	result := make(chan error, 1)
	if loop.mutex.Lock(); loop.isStopped {
		result <- driver.ErrStopped
	} else {
		loop.tasks = append(loop.tasks, task{function, result})
	}
	loop.mutex.Unlock()
	return <-result
}

func (loop *queuedLoop) hasTasks() bool {
	loop.mutex.Lock()
	defer loop.mutex.Unlock()
	return len(loop.tasks) > 0
}

func (loop *queuedLoop) takeTask() (next task) {
	loop.mutex.Lock()
	defer loop.mutex.Unlock()
	next, loop.tasks = loop.tasks[0], loop.tasks[1:]
	return next
}

func (loop *queuedLoop) stop() {
	loop.mutex.Lock()
	defer loop.mutex.Unlock()
	for _, waiting := range loop.tasks {
		waiting.result <- driver.ErrStopped
	}
	loop.tasks, loop.isStopped = nil, true
}
