package packet

import "testing"

func TestFloodOfCopiesDisplacesOnlyItsOwn(t *testing.T) {
	buffer := NewCopyBuffer(1)
	other := buffer.RetainCopy(0, &Packet{VNI: 2})
	first, last := buffer.RetainCopy(0, &Packet{VNI: 1}), uint64(0)
	for range 3 * maxCopyCount {
		last = buffer.RetainCopy(0, &Packet{VNI: 1})
	}
	if buffer.ReleaseCopy(other) == nil || buffer.ReleaseCopy(last) == nil {
		t.Error("the flood of VNI 1 has displaced the copy of VNI 2, or its own latest one")
	}
	if buffer.ReleaseCopy(first) != nil || buffer.ReleaseCopy(last) != nil {
		t.Error("released the oldest copy of the flood, or its latest one twice")
	}
}
