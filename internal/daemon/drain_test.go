package daemon

import (
	"testing"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
)

type mockDrainable struct{ state drainState }

func (mock *mockDrainable) getDrainState() drainState { return mock.state }

func (mock *mockDrainable) applyDrain(_ fabric.Instant, request api.DrainRequest) error {
	mock.state.IsDrained = request.IsDrained
	return nil
}

func TestTemporaryUndrainKeepsDrainOfOperator(t *testing.T) {
	for _, isByOperator := range []bool{false, true} {
		file := &drainFile{target: &mockDrainable{}}
		for _, request := range []api.DrainRequest{{IsDrained: true, IsTemporary: true}, {IsDrained: true, IsTemporary: !isByOperator}, {IsTemporary: true}} {
			if err := file.applyRequest(0, request); err != nil {
				t.Fatal(err)
			}
		}
		if actual := file.getState().IsDrained; actual != isByOperator {
			t.Errorf("IsDrained is %t, expected %t", actual, isByOperator)
		}
	}
}

func TestOnlyRequestMakesDrainPermanent(t *testing.T) {
	file := &drainFile{target: &mockDrainable{drainState{IsDrained: true}}}
	for index, request := range []api.DrainRequest{{IsDrained: true, IsTemporary: true}, {IsDrained: true}, {}, {IsDrained: true, IsTemporary: true}} {
		if err := file.applyRequest(0, request); err != nil {
			t.Fatal(err)
		}
		if actual, expected := len(file.getState().Permanent) > 0, index == 1; actual != expected {
			t.Errorf("after request %d, the drain is permanent: %t, expected %t", index, actual, expected)
		}
	}
}
