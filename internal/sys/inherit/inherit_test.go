package inherit

import (
	"strconv"
	"testing"

	"golang.org/x/sys/unix"
)

// passPipe offers the write end of a pipe and a state under offeredScope, and receives them under receivedScope.
func passPipe(t *testing.T, offeredScope, receivedScope string) (readEnd int) {
	t.Helper()
	var ends [2]int
	if err := unix.Pipe2(ends[:], unix.O_CLOEXEC|unix.O_NONBLOCK); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		offered = nil
		DiscardUnclaimed()
		unix.Close(ends[0])
	})
	OfferDescriptor("early", ends[1])
	BeginOffer(offeredScope)
	OfferDescriptor("pipe", ends[1])
	unix.Close(ends[1])
	if err := OfferState("count", 7); err != nil {
		t.Fatal(err)
	}
	descriptor, err := writeManifest(offered)
	if err != nil {
		t.Fatal(err)
	}
	t.Setenv(manifestVariable, strconv.Itoa(descriptor))
	if err := Receive(receivedScope); err != nil {
		t.Fatal(err)
	}
	return ends[0]
}

func hasWriter(readEnd int) bool {
	_, err := unix.Read(readEnd, make([]byte, 1))
	return err != nil
}

func TestSuccessorTakesEachOfferOnce(t *testing.T) {
	readEnd := passPipe(t, "a", "a")
	if _, isFound := TakeDescriptor("early"); isFound {
		t.Error("a descriptor from before BeginOffer was passed")
	}
	descriptor, isFound := TakeDescriptor("pipe")
	if !isFound {
		t.Fatal("the descriptor was not passed")
	}
	defer unix.Close(descriptor)
	if flags, _ := unix.FcntlInt(uintptr(descriptor), unix.F_GETFD, 0); flags&unix.FD_CLOEXEC == 0 {
		t.Error("the descriptor would leak to a child process")
	}
	if count, _ := TakeState[int]("count"); count != 7 {
		t.Errorf("the state is %d, expected 7", count)
	}
	if _, isFound := TakeState[int]("count"); isFound {
		t.Error("the state was taken twice")
	}
	DiscardUnclaimed()
	if !hasWriter(readEnd) {
		t.Error("DiscardUnclaimed closed a descriptor that was taken")
	}
}

func TestOtherScopeClosesEverything(t *testing.T) {
	readEnd := passPipe(t, "a", "b")
	_, hasState := TakeState[int]("count")
	if hasState || hasWriter(readEnd) {
		t.Errorf("hasState is %v and hasWriter is %v, expected neither", hasState, hasWriter(readEnd))
	}
}
