package driver

import (
	"golang.org/x/sys/unix"

	"bilvane.example/evpn/internal/codec/packet"
)

// A system call evicts the processor's predictions of returns, so a write from deep inside the machine makes each of those
// a miss. A series of frames for one device is therefore written in one loop (journal/fairness.md).
const maxQueuedFrameCount, maxQueuedFrameSize = 64, 2048

// deviceOutput holds the frames that wait for descriptor. Those of queue precede those of coalescer.
type deviceOutput struct {
	descriptor int
	// isWorking means that a write has succeeded since the last flush.
	isWorking bool
	// queue has frames with their virtio_net_hdr, and queuedEnds the offset at which each ends.
	queue      []byte
	queuedEnds []int
	coalescer  packet.Coalescer
}

// WriteDevice passes frame to the device of descriptor, from the loop. A TCP segment, or a frame that follows another, waits
// at most until the end of the next task or Advance, and its failure is then counted as a send error.
func (driver *Driver) WriteDevice(descriptor int, frame []byte) error {
	output := &driver.devices.output
	if output.descriptor != descriptor || !output.coalescer.AddFrame(frame) {
		driver.flushDeviceOutput()
		output.descriptor = descriptor
		output.coalescer.AddFrame(frame)
	}
	if output.coalescer.IsOpen() {
		return nil
	}
	data := output.coalescer.TakeFrame()
	if output.isWorking && len(data) <= maxQueuedFrameSize && len(output.queuedEnds) < maxQueuedFrameCount {
		output.queue = append(output.queue, data...)
		output.queuedEnds = append(output.queuedEnds, len(output.queue))
		return nil
	}
	driver.writeQueuedFrames()
	_, errno := transferFrame(unix.SYS_WRITE, descriptor, data)
	if output.isWorking = errno == 0; errno != 0 {
		return errno
	}
	return nil
}

func (driver *Driver) writeQueuedFrames() {
	output, start := &driver.devices.output, 0
	for _, end := range output.queuedEnds {
		driver.writeDelayed(output.queue[start:end], 1)
		start = end
	}
	output.queue, output.queuedEnds = output.queue[:0], output.queuedEnds[:0]
}

func (driver *Driver) writeDelayed(data []byte, frameCount int) {
	if _, errno := transferFrame(unix.SYS_WRITE, driver.devices.output.descriptor, data); errno != 0 {
		driver.counters.sendErrors.Add(uint64(frameCount))
	}
}

func (driver *Driver) flushDeviceOutput() {
	output := &driver.devices.output
	driver.writeQueuedFrames()
	if count := output.coalescer.Count(); count > 0 {
		driver.writeDelayed(output.coalescer.TakeFrame(), count)
	}
	output.isWorking = false
}
