// Package runner runs a fabric as processes on this machine: it starts the nodes, drives the load,
// injects the faults, and hands the recorded history to the checker.
package runner

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"bilvane.example/evpn/internal/admin"
	"bilvane.example/evpn/internal/lab/scenario"
	"bilvane.example/evpn/internal/lab/topology"
)

const (
	scenarioFileName     = "scenario.yaml"
	manifestFileName     = "lab.json"
	historyDirectoryName = "history"
	temporaryPrefix      = "evpn-run-"
	// temporaryMarkerName is created once its directory is locked. A directory that has the marker
	// and is not locked was left by a killed lab.
	temporaryMarkerName = ".temporary"
	// CurrentLabVariable names the environment variable that overrides the path of the symbolic link
	// to the running lab, so that one user can run several.
	CurrentLabVariable = "EVPN_LAB"
)

// ErrNotRunning means that no lab was started, or that its supervisor has ended.
var ErrNotRunning = errors.New("no lab is running; start one with 'evpn lab up'")

var errAlreadyRunning = errors.New("a lab is already running; stop it with 'evpn lab down', or set " + CurrentLabVariable + " to another path")

// manifest is what, besides the scenario, determines a run directory's topology.
type manifest struct {
	BasePort uint16 `json:"base_port"`
}

// Directory is a lab's run directory, which holds each node's configuration, log and admin socket.
type Directory struct {
	Path     string
	Topology *topology.Topology
}

// OpenDirectory rebuilds the topology of the run directory at path.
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
	return &Directory{Path: path, Topology: topology.Build(source, saved.BasePort)}, nil
}

// OpenCurrent returns the run directory of the lab that 'evpn lab up' started, or ErrNotRunning.
func OpenCurrent() (*Directory, error) {
	path, err := findCurrent()
	if err != nil {
		return nil, err
	}
	return OpenDirectory(path)
}

func findCurrent() (string, error) {
	linkPath, err := getCurrentLinkPath()
	if err != nil {
		return "", err
	}
	path, err := os.Readlink(linkPath)
	if err != nil {
		return "", ErrNotRunning
	}
	lock, err := lockDirectory(path, syscall.LOCK_SH)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return path, nil
	}
	if err == nil {
		lock.Close()
	}
	return "", ErrNotRunning
}

// getCurrentLinkPath creates the link's parent directory, which must belong to this user.
func getCurrentLinkPath() (string, error) {
	if path := os.Getenv(CurrentLabVariable); path != "" {
		return filepath.Abs(path)
	}
	parent := filepath.Join(os.TempDir(), fmt.Sprintf("evpn-lab-%d", os.Getuid()))
	if err := os.MkdirAll(parent, 0o700); err != nil {
		return "", err
	}
	if !isOwnDirectory(parent) {
		return "", fmt.Errorf("%s is not a directory of user %d; set %s to another path", parent, os.Getuid(), CurrentLabVariable)
	}
	return filepath.Abs(filepath.Join(parent, "current"))
}

func isOwnDirectory(path string) bool {
	info, err := os.Lstat(path)
	return err == nil && info.IsDir() && int(info.Sys().(*syscall.Stat_t).Uid) == os.Getuid()
}

// GetSocketPath returns the admin socket of node id.
func (directory *Directory) GetSocketPath(id topology.NodeID) string {
	return directory.getNodePath(id, ".sock")
}

// NewClient returns an admin client of node id.
func (directory *Directory) NewClient(id topology.NodeID) *admin.Client {
	return admin.NewClient(directory.GetSocketPath(id))
}

func (directory *Directory) getNodePath(id topology.NodeID, extension string) string {
	return filepath.Join(directory.Path, directory.Topology.Nodes[id].Name+extension)
}

func (directory *Directory) getHistoryPath() string {
	return filepath.Join(directory.Path, historyDirectoryName)
}

// writeDescription writes the files that OpenDirectory reads.
func (directory *Directory) writeDescription() error {
	data, err := json.Marshal(manifest{BasePort: directory.Topology.Nodes[0].Endpoint.Port})
	if err != nil {
		return err
	}
	return errors.Join(
		directory.Topology.Scenario.WriteFile(filepath.Join(directory.Path, scenarioFileName)),
		os.WriteFile(filepath.Join(directory.Path, manifestFileName), data, 0o600),
	)
}

// lockDirectory returns an open directory that holds a lock until it is closed or the process ends.
func lockDirectory(path string, mode int) (*os.File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), mode|syscall.LOCK_NB); err != nil {
		file.Close()
		return nil, fmt.Errorf("lock %s: %w", path, err)
	}
	return file, nil
}

// temporaryDirectory is locked for as long as its lab runs.
type temporaryDirectory struct {
	path   string
	lock   *os.File
	isKept bool
}

// createTemporaryDirectory first removes the directories that killed labs left in parent.
func createTemporaryDirectory(parent string, isKept bool) (*temporaryDirectory, error) {
	parent, err := filepath.Abs(parent)
	if err != nil {
		return nil, err
	}
	removeStaleDirectories(parent)
	path, err := os.MkdirTemp(parent, temporaryPrefix)
	if err != nil {
		return nil, err
	}
	lock, err := lockDirectory(path, syscall.LOCK_EX)
	if err == nil && !isKept {
		err = os.WriteFile(filepath.Join(path, temporaryMarkerName), nil, 0o600)
	}
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(path))
	}
	return &temporaryDirectory{path: path, lock: lock, isKept: isKept}, nil
}

func (directory *temporaryDirectory) release() error {
	defer directory.lock.Close()
	if directory.isKept {
		return nil
	}
	return os.RemoveAll(directory.path)
}

// removeStaleDirectories ignores errors: a directory that it cannot remove does not affect this lab.
func removeStaleDirectories(parent string) {
	markers, _ := filepath.Glob(filepath.Join(parent, temporaryPrefix+"*", temporaryMarkerName))
	for _, marker := range markers {
		path := filepath.Dir(marker)
		if !isOwnDirectory(path) {
			continue
		}
		if lock, err := lockDirectory(path, syscall.LOCK_EX); err == nil {
			_ = os.RemoveAll(path)
			lock.Close()
		}
	}
}
