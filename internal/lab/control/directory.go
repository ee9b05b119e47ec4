// Package control finds a running lab by its run directory, and sends commands to its supervisor and nodes.
package control

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"bilvane.example/evpn/client"
	"bilvane.example/evpn/internal/lab/machine"
	"bilvane.example/evpn/internal/lab/scenario"
	"bilvane.example/evpn/internal/lab/topology"
)

const (
	scenarioFileName     = "scenario.yaml"
	manifestFileName     = "lab.json"
	historyDirectoryName = "history"
	// CurrentLabVariable names the environment variable that overrides the path of the symbolic link
	// to the running lab, so that one user can run several.
	CurrentLabVariable = "EVPN_LAB"
)

// ErrNotRunning means that no lab was started, or that its supervisor has ended.
var ErrNotRunning = errors.New("no lab is running; start one with 'evpn lab up'")

// manifest is what, besides the scenario, determines a run directory's topology.
type manifest struct {
	BasePort uint16 `json:"base_port"`
}

// Directory is a lab's run directory, which holds each node's configuration, log and admin socket.
type Directory struct {
	Path     string
	Topology *topology.Topology
}

// OpenDirectory rebuilds the topology of the run directory at path, without its VMs.
func OpenDirectory(path string) (*Directory, error) {
	source, err := scenario.LoadFile(filepath.Join(path, scenarioFileName))
	if err != nil {
		return nil, err
	}
	manifestPath := filepath.Join(path, manifestFileName)
	data, err := os.ReadFile(manifestPath)
	if err != nil {
		return nil, err
	}
	var saved manifest
	if err := json.Unmarshal(data, &saved); err != nil {
		return nil, fmt.Errorf("parse %s: %w", manifestPath, err)
	}
	return &Directory{Path: path, Topology: topology.BuildNetwork(source, saved.BasePort)}, nil
}

// OpenCurrent returns the run directory of the lab that 'evpn lab up' started, or ErrNotRunning.
func OpenCurrent() (*Directory, error) {
	path, err := FindCurrent()
	if err != nil {
		return nil, err
	}
	return OpenDirectory(path)
}

// FindCurrent returns the path of the running lab's run directory, or ErrNotRunning.
func FindCurrent() (string, error) {
	linkPath, err := GetCurrentLinkPath()
	if err != nil {
		return "", err
	}
	path, err := os.Readlink(linkPath)
	if err != nil {
		return "", ErrNotRunning
	}
	if !machine.IsLocked(path) {
		return "", ErrNotRunning
	}
	return path, nil
}

// GetCurrentLinkPath creates the link's parent directory, which must belong to this user.
func GetCurrentLinkPath() (string, error) {
	if path := os.Getenv(CurrentLabVariable); path != "" {
		return filepath.Abs(path)
	}
	parent := filepath.Join(os.TempDir(), fmt.Sprintf("evpn-lab-%d", os.Getuid()))
	if err := os.MkdirAll(parent, 0o700); err != nil {
		return "", err
	}
	if !machine.IsOwnDirectory(parent) {
		return "", fmt.Errorf("%s is not a directory of user %d; set %s to another path", parent, os.Getuid(), CurrentLabVariable)
	}
	return filepath.Abs(filepath.Join(parent, "current"))
}

// GetSocketPath returns the admin socket of node id.
func (directory *Directory) GetSocketPath(id topology.NodeID) string {
	return directory.GetNodePath(id, ".sock")
}

// NewClient returns an admin client of node id.
func (directory *Directory) NewClient(id topology.NodeID) NodeClient {
	return NodeClient{client.NewUnix(directory.GetSocketPath(id))}
}

// GetNodePath returns the file of node id that has extension.
func (directory *Directory) GetNodePath(id topology.NodeID, extension string) string {
	return filepath.Join(directory.Path, directory.Topology.Nodes[id].Name+extension)
}

// GetHistoryPath returns the directory of the nodes' histories.
func (directory *Directory) GetHistoryPath() string {
	return filepath.Join(directory.Path, historyDirectoryName)
}

// WriteDescription writes the files that OpenDirectory reads.
func (directory *Directory) WriteDescription() error {
	data, err := json.Marshal(manifest{BasePort: directory.Topology.Nodes[0].Endpoint.Port})
	if err != nil {
		return err
	}
	return errors.Join(
		directory.Topology.Scenario.WriteFile(filepath.Join(directory.Path, scenarioFileName)),
		os.WriteFile(filepath.Join(directory.Path, manifestFileName), data, 0o600),
	)
}
