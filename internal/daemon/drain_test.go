package daemon

import (
	"testing"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/fabric"
)

type mockDrainable struct{ state drainState }

func (mock *mockDrainable) getDrainState() drainState { return mock.state }

func (mock *mockDrainable) applyDrain(_ fabric.Instant, request admin.DrainRequest) error {
	mock.state.IsDrained = request.IsDrained
	return nil
}

func TestTemporaryUndrainKeepsDrainOfOperator(t *testing.T) {
	for _, isByOperator := range []bool{false, true} {
		file := &drainFile{target: &mockDrainable{}}
		for _, request := range []admin.DrainRequest{{IsDrained: true, IsTemporary: true}, {IsDrained: true, IsTemporary: !isByOperator}, {IsTemporary: true}} {
			if err := file.applyRequest(0, request); err != nil {
				t.Fatal(err)
			}
		}
		if actual := file.getState().IsDrained; actual != isByOperator {
			t.Errorf("IsDrained is %t, expected %t", actual, isByOperator)
		}
	}
}
