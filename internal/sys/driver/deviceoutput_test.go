package driver

import (
	"bytes"
	"testing"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/internal/codec/packet"
)

func TestDeviceGetsItsFramesInOrder(t *testing.T) {
	const frameCount, runLength = 3 * maxQueuedFrameCount, maxQueuedFrameCount + 10
	var driver Driver
	var pipes [2][2]int
	var expected [2][]byte
	for index := range pipes {
		if err := unix.Pipe2(pipes[index][:], unix.O_NONBLOCK|unix.O_CLOEXEC); err != nil {
			t.Fatal(err)
		}
		defer closeDescriptor(pipes[index][0])
		defer closeDescriptor(pipes[index][1])
	}
	for number := range frameCount {
		index, frame := number/runLength%2, bytes.Repeat([]byte{byte(number)}, 20)
		if number == runLength+5 {
			frame = make([]byte, maxQueuedFrameSize)
		}
		if err := driver.WriteDevice(pipes[index][1], frame); err != nil {
			t.Fatal(err)
		}
		expected[index] = append(append(expected[index], make([]byte, packet.OffloadHeaderSize)...), frame...)
	}
	driver.flushDeviceOutput()
	for index, pipe := range pipes {
		received := make([]byte, 1<<16)
		if size, err := unix.Read(pipe[0], received); err != nil || !bytes.Equal(received[:size], expected[index]) {
			t.Errorf("device %d has %d bytes with error %v, which differ from the %d expected", index, size, err, len(expected[index]))
		}
	}
	// The end for reading refuses every write.
	for range 2 {
		if driver.WriteDevice(pipes[0][0], make([]byte, 20)) == nil {
			t.Error("WriteDevice reports no error for a device that has refused every frame")
		}
	}
}
