package store

import (
	"slices"
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/core/node"
)

func TestBindingsAreStoredDeletedAndCleared(t *testing.T) {
	directory := t.TempDir()
	first := fabric.Binding{BindingKey: fabric.BindingKey{VNI: 7, IP: fabric.IPv4(8).ToIP()}, MAC: 1<<47 + 1, Sequence: fabric.MaxSequence, Rack: 3, WithdrawnAt: 4}
	second := fabric.Binding{BindingKey: fabric.BindingKey{VNI: 7, IP: fabric.IP{0: 0xfd, 15: 1}}, MAC: 2, Sequence: 5, Rack: fabric.MaxRackID, IsRouter: true}
	for index, step := range []struct {
		batch    node.StoreBatch
		expected []fabric.Binding
	}{
		{node.StoreBatch{Bindings: []fabric.Binding{second, first}}, []fabric.Binding{first, second}},
		{node.StoreBatch{DeletedBindings: []fabric.BindingKey{first.BindingKey}}, []fabric.Binding{second}},
		{node.StoreBatch{Clear: true, Bindings: []fabric.Binding{first}}, []fabric.Binding{first}},
	} {
		store, _ := openStore(t, directory, Options{})
		requireNoError(t, store.commitAndWait(&step.batch))
		requireNoError(t, store.Close())
		if actual := readContents(t, directory, nil).Bindings; !slices.Equal(actual, step.expected) {
			t.Errorf("after commit %d the store has %+v, expected %+v", index, actual, step.expected)
		}
	}
}
