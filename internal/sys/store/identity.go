package store

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
)

const identityFileName = "FABRIC"

// ErrOtherFabric means that a reflector of another fabric wrote the data directory.
var ErrOtherFabric = errors.New("the store belongs to another fabric")

// FabricMismatchError is an ErrOtherFabric with its cause, and the file that holds the stored identity.
type FabricMismatchError struct{ Conflict, IdentityPath string }

func (e *FabricMismatchError) Error() string {
	return fmt.Sprintf("%v: %s; use another data_dir, or, if this is the same fabric, delete %s", ErrOtherFabric, e.Conflict, e.IdentityPath)
}

func (*FabricMismatchError) Unwrap() error { return ErrOtherFabric }

// Identity tells one fabric from another (journal/fabric-identity.md).
type Identity struct {
	ASN  uint32      `json:"asn"`
	Name fabric.Name `json:"fabric,omitempty"`
	// Nodes holds the reflector, its mesh and its switches, as ROUTER_ID@ENDPOINT. It identifies a fabric without a name.
	Nodes []string `json:"nodes"`
}

// NewIdentity returns the identity of the fabric that settings describes.
func NewIdentity(settings *config.Reflector) Identity {
	peers := slices.Clone(settings.Mesh)
	for _, client := range settings.Switches {
		peers = append(peers, client.Peer)
	}
	// Any host can listen on 0.0.0.0.
	if settings.Listen.IP != 0 {
		peers = append(peers, config.Peer{RouterID: settings.RouterID, Address: settings.Listen})
	}
	identity := Identity{ASN: settings.ASN, Name: settings.Fabric}
	if len(settings.Mesh)+len(settings.Switches) > 0 {
		for _, peer := range peers {
			identity.Nodes = append(identity.Nodes, fmt.Sprintf("%v@%v", peer.RouterID, peer.Address))
		}
	}
	slices.Sort(identity.Nodes)
	return identity
}

// describeConflict returns why a store with the identity stored is not of this fabric, or "".
func (identity Identity) describeConflict(stored Identity) string {
	isOwnNode := func(name string) bool {
		_, isFound := slices.BinarySearch(identity.Nodes, name)
		return isFound
	}
	switch {
	case stored.ASN != identity.ASN:
		return fmt.Sprintf("its asn is %d, expected %d", stored.ASN, identity.ASN)
	case stored.Name != "" && stored.Name != identity.Name:
		return fmt.Sprintf("its fabric is %q, expected %q", stored.Name, identity.Name)
	case stored.Name == "" && len(stored.Nodes) > 0 && !slices.ContainsFunc(stored.Nodes, isOwnNode):
		return fmt.Sprintf("none of its %d nodes, such as %s, is this reflector or in mesh or switches", len(stored.Nodes), stored.Nodes[0])
	}
	return ""
}

// checkStore returns ErrOtherFabric or ErrCorrupt unless the database may be used. One without an
// identity is new, or of the first release.
func (identity Identity) checkStore(disk vfs.FS, databasePath string) error {
	path := filepath.Join(databasePath, identityFileName)
	data, err := readFile(disk, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return classifyOpenError(err, nil)
	}
	var stored Identity
	if payload, isValid := verifyChecksum(data); !isValid || json.Unmarshal(payload, &stored) != nil {
		return fmt.Errorf("%w: %s is damaged", ErrCorrupt, path)
	}
	if conflict := identity.describeConflict(stored); conflict != "" {
		return &FabricMismatchError{Conflict: conflict, IdentityPath: path}
	}
	return nil
}

func (identity Identity) writeFile(disk vfs.FS, databasePath string) error {
	payload, err := json.Marshal(identity)
	if err != nil {
		return err
	}
	path, data := filepath.Join(databasePath, identityFileName), appendChecksum(append(payload, '\n'))
	if current, err := readFile(disk, path); err == nil && bytes.Equal(current, data) {
		return nil
	}
	return replaceFile(disk, path, data)
}
