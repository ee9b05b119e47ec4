package daemon

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"bilvane.example/evpn/internal/reflector"
	"bilvane.example/evpn/internal/replication/replica"
	"bilvane.example/evpn/internal/sys/atomicfile"
)

const (
	crashFileName = "crashes.json"
	maxCrashCount = 1024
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
	data, err := json.Marshal(file.crashes)
	if err == nil {
		err = atomicfile.Write(file.path, bytes.NewReader(data), 0o600)
	}
	if err != nil {
		file.logger.Error("cannot record the crash", "path", file.path, "error", err)
	}
}
