package driver

import (
	"encoding/binary"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/codec/packet"
)

// encodeOffloadedTCP returns what a device reads for segmentCount segments of 8 bytes.
func encodeOffloadedTCP(segmentCount int) []byte {
	const segmentSize, headersSize = 8, 40
	data := make([]byte, packet.OffloadHeaderSize+packet.EthernetHeaderSize+headersSize+segmentCount*segmentSize)
	data[1] = unix.VIRTIO_NET_HDR_GSO_TCPV4
	binary.NativeEndian.PutUint16(data[4:], segmentSize)
	frame := data[packet.OffloadHeaderSize:]
	ip := frame[packet.EthernetHeaderSize:]
	frame[12], ip[0], ip[9], ip[32] = 8, 0x45, unix.IPPROTO_TCP, 5<<4
	binary.BigEndian.PutUint16(ip[2:], uint16(len(ip)))
	return data
}

func TestOffloadedFramesCountTowardsTheShareOfTheirTenant(t *testing.T) {
	const deviceCount, readCount, segmentCount, shareOfPoll = 16, 3, 2000, maxReadsPerPoll * framesPerRead
	driver := openDriver(t)
	var descriptors []int
	var frameCounts [deviceCount]int
	for index := range deviceCount {
		pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
		requireNoError(t, err)
		defer closeDescriptor(pair[0])
		defer closeDescriptor(pair[1])
		for range readCount {
			_, err := unix.Write(pair[1], encodeOffloadedTCP(segmentCount))
			requireNoError(t, err)
		}
		requireNoError(t, driver.WatchDevice(pair[0], DeviceReader{VNI: 1, HandleFrame: func(_, _ fabric.Instant, _ []byte) { frameCounts[index]++ }}))
		descriptors = append(descriptors, pair[0])
	}
	driver.loop.completePollAt = Now()
	for poll := 0; slices.Min(frameCounts[:]) < readCount*segmentCount; poll++ {
		for _, descriptor := range descriptors {
			driver.readDevice(descriptor)
		}
		if count := driver.devices.frameCounts[1]; count > 2*shareOfPoll+segmentCount || poll > 2*deviceCount*readCount*segmentCount/shareOfPoll {
			t.Fatalf("poll %d has read %d frames, and the devices have had %v", poll, count, frameCounts)
		}
		clear(driver.devices.frameCounts)
	}
}
