package daemon

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"bilvane.example/evpn/internal/reflector"
	"bilvane.example/evpn/internal/replication/replica"
	"bilvane.example/evpn/internal/sys/atomicfile"
	"bilvane.example/evpn/internal/sys/store"
)

const (
	crashFileName = "crashes.json"
	maxCrashCount = 1024
	// crashReserveName is a file of spaces, which becomes the list on a full disk. crashReserveSize holds maxCrashCount entries.
	crashReserveName = "crashes.reserve"
	crashReserveSize = 72 * maxCrashCount
	// crashSaveTimeout bounds the delay of a crash on a stalled disk.
	crashSaveTimeout = 5 * time.Second
)

// crashFile lists the records on which a reflector has crashed, in its data directory.
type crashFile struct {
	path    string
	logger  *slog.Logger
	crashes []replica.Input
}

// loadCrashFile treats an unreadable file as empty, because two more crashes restore a quarantine.
func loadCrashFile(dataDirectory string, logger *slog.Logger) *crashFile {
	file := &crashFile{path: filepath.Join(dataDirectory, crashFileName), logger: logger}
	data, err := os.ReadFile(file.path)
	if err == nil {
		err = json.Unmarshal(data, &file.crashes)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		file.crashes = nil
		logger.Warn("ignoring the list of earlier crashes", "path", file.path, "error", err)
	}
	return file
}

// recordCrash must be deferred around the event loop of machine. It does not recover, because the table may be inconsistent.
func (file *crashFile) recordCrash(machine *reflector.Reflector) {
	input, isApplying := machine.GetCurrentInput()
	if !isApplying {
		return
	}
	file.logger.Error("crashed while applying a record", "peer", input.Peer, "vni", input.VNI, "mac", input.MAC)
	file.crashes = append(file.crashes[max(0, len(file.crashes)+1-maxCrashCount):], input)
	result := make(chan error, 1)
	go func() { result <- file.saveCrashes() }()
	err := store.ErrStalled
	select {
	case err = <-result:
	case <-time.After(crashSaveTimeout):
	}
	if err != nil {
		file.logger.Error("cannot record the crash", "path", file.path, "error", err)
	}
}

func (file *crashFile) getReservePath() string {
	return filepath.Join(filepath.Dir(file.path), crashReserveName)
}

// reserveSpace may wait for the disk.
func (file *crashFile) reserveSpace() {
	if info, err := os.Stat(file.getReservePath()); err != nil || info.Size() < crashReserveSize {
		// The store reports a failing disk.
		_ = os.WriteFile(file.getReservePath(), bytes.Repeat([]byte{' '}, crashReserveSize), 0o600)
	}
}

func (file *crashFile) saveCrashes() error {
	data, err := json.Marshal(file.crashes)
	if err != nil {
		return err
	}
	if err = atomicfile.Write(file.path, bytes.NewReader(data), 0o600); errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return file.overwriteReserve(data)
	}
	return err
}

// overwriteReserve writes in place, which a further crash on the same full disk repeats. The list keeps the size of the reserve.
func (file *crashFile) overwriteReserve(data []byte) error {
	path := file.getReservePath()
	if info, err := os.Stat(file.path); err == nil && info.Size() >= crashReserveSize {
		path = file.path
	}
	reserve, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = reserve.Write(append(data, bytes.Repeat([]byte{' '}, max(0, crashReserveSize-len(data)))...))
	if err := errors.Join(err, reserve.Sync(), reserve.Close()); err != nil {
		return err
	}
	return atomicfile.Rename(path, file.path)
}
