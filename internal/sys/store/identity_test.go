package store

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
)

type changeSettings func(*config.Reflector)

func buildIdentity(changes ...changeSettings) Identity {
	settings := config.Reflector{
		Process: config.Process{Listen: fabric.Endpoint{IP: 1, Port: 1790}}, Router: config.Router{RouterID: 1, ASN: 65000},
		Mesh:     []config.Peer{{RouterID: 2, Address: fabric.Endpoint{IP: 2, Port: 1790}}},
		Switches: []config.Client{{Peer: config.Peer{RouterID: 3, Address: fabric.Endpoint{IP: 3, Port: 1800}}}},
	}
	for _, change := range changes {
		change(&settings)
	}
	return NewIdentity(&settings)
}

func TestStoreOfAnotherFabricIsRefused(t *testing.T) {
	setName := func(name fabric.Name) changeSettings {
		return func(settings *config.Reflector) { settings.Fabric = name }
	}
	changeASN := func(settings *config.Reflector) { settings.ASN++ }
	moveSelf := func(settings *config.Reflector) { settings.Listen.IP += 100 }
	movePeers := func(settings *config.Reflector) {
		settings.Mesh[0].Address.IP += 100
		settings.Switches[0].Address.IP += 100
	}
	listenOnAll := func(settings *config.Reflector) { settings.Listen.IP = 0 }
	removePeers := func(settings *config.Reflector) { settings.Mesh, settings.Switches = nil, nil }
	for name, test := range map[string]struct {
		writer, reader Identity
		isRefused      bool
	}{
		"same settings":                     {buildIdentity(), buildIdentity(), false},
		"another ASN":                       {buildIdentity(), buildIdentity(changeASN), true},
		"another ASN with the same name":    {buildIdentity(setName("a")), buildIdentity(setName("a"), changeASN), true},
		"same ASN and IDs on other hosts":   {buildIdentity(), buildIdentity(moveSelf, movePeers), true},
		"other hosts, both on 0.0.0.0":      {buildIdentity(listenOnAll), buildIdentity(listenOnAll, movePeers), true},
		"reflector moved to another host":   {buildIdentity(), buildIdentity(moveSelf), false},
		"every peer replaced":               {buildIdentity(), buildIdentity(movePeers), false},
		"reflector of standard speakers":    {buildIdentity(removePeers), buildIdentity(removePeers, moveSelf), false},
		"name added":                        {buildIdentity(), buildIdentity(setName("a")), false},
		"name added on other hosts":         {buildIdentity(), buildIdentity(setName("a"), moveSelf, movePeers), true},
		"name removed":                      {buildIdentity(setName("a")), buildIdentity(), true},
		"another name with equal addresses": {buildIdentity(setName("a")), buildIdentity(setName("b")), true},
		"named fabric renumbered":           {buildIdentity(setName("a")), buildIdentity(setName("a"), moveSelf, movePeers), false},
	} {
		t.Run(name, func(t *testing.T) {
			original, snapshot, expected := t.TempDir(), t.TempDir(), newModel(1)
			store, _ := openStore(t, original, Options{Identity: test.writer})
			expected.commitBatches(t, store, 1)
			requireNoError(t, errors.Join(store.Snapshot(snapshot), store.Close()))
			for _, directory := range []string{original, snapshot} {
				if test.isRefused {
					if _, _, err := Open(directory, Options{Identity: test.reader, Logger: slog.New(slog.DiscardHandler)}); !errors.Is(err, ErrOtherFabric) {
						t.Fatalf("Open returned %v, expected ErrOtherFabric", err)
					}
					// The error names this remedy.
					requireNoError(t, os.Remove(filepath.Join(getDatabasePath(directory), identityFileName)))
				}
				store, contents := openStore(t, directory, Options{Identity: test.reader})
				expected.checkContents(t, contents, 1)
				requireNoError(t, store.Close())
			}
		})
	}
}
