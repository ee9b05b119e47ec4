package agent

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/sys/tap"
)

// Releases 0.2 and 0.3 keep one file per VM in ADMIN_SOCKET.vms. 0.3 adds the versions of the unchanged configured VMs, an empty
// marker for one that has left on a full disk, and copies of the configured VMs' files in FILE.vms. A new store imports them.
const (
	releasedFileSuffix         = ".json"
	releasedMarkerSuffix       = ".detached"
	releasedLocationEpochsName = "configured.stays"
	// importedSuffix is appended to the name of each such file once the store is durable.
	importedSuffix = ".imported"
)

// releasedFiles has the directories ADMIN_SOCKET.vms and FILE.vms. Either may be "".
type releasedFiles struct{ originals, copies string }

func newReleasedFiles(settings config.RackHost) (files releasedFiles) {
	if settings.Admin != "" {
		files.originals = settings.Admin + ".vms"
	}
	if settings.Path != "" {
		files.copies = settings.Path + ".vms"
	}
	return files
}

func listReleasedNames(directory string) (names []string, _ error) {
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if name := entry.Name(); name == releasedLocationEpochsName || strings.HasSuffix(name, releasedFileSuffix) || strings.HasSuffix(name, releasedMarkerSuffix) {
			names = append(names, name)
		}
	}
	return names, err
}

// readRecords logs and skips a file that has no readable copy either.
func (files releasedFiles) readRecords(logger *slog.Logger) (map[string][]byte, error) {
	names, err := listReleasedNames(files.originals)
	if err != nil {
		return nil, err
	}
	if len(names) == 0 {
		// A reboot has emptied the runtime directory. 0.3 also starts if it cannot list the copies.
		names, _ = listReleasedNames(files.copies)
	}
	logError := func(name string, err error) {
		logger.Error("cannot import a VM file; attach its VMs again", "file", filepath.Join(files.originals, name), "error", err)
	}
	// A marker replaces a location epoch, and a file replaces both.
	imported := map[api.VMName]vmRecord{}
	locationEpochs, _, err := readReleasedFile[[]savedVM](files, releasedLocationEpochsName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logError(releasedLocationEpochsName, err)
	}
	for _, locationEpoch := range locationEpochs {
		locationEpoch.State, locationEpoch.IsConfigured = api.VMPending, true
		imported[locationEpoch.GetName()] = &locationEpoch
	}
	for _, fileName := range names {
		key, isMarker := strings.CutSuffix(fileName, releasedMarkerSuffix)
		if name, err := parseRecordKey(key); isMarker && err == nil {
			imported[name] = newAbsenceRecord(name)
		}
	}
	for _, fileName := range names {
		if !strings.HasSuffix(fileName, releasedFileSuffix) {
			continue
		}
		if file, info, err := readReleasedFile[decodedRecord](files, fileName); err != nil {
			logError(fileName, err)
		} else {
			name, record := convertReleasedFile(&file, info)
			imported[name] = record
		}
	}
	records := make(map[string][]byte, len(imported))
	for name, record := range imported {
		if records[formatRecordKey(name)], err = encodeRecord(record); err != nil {
			return nil, err
		}
	}
	return records, nil
}

// newAbsenceRecord is for a configured VM of which only the departure is known.
func newAbsenceRecord(name api.VMName) vmRecord {
	detached := &detachment{}
	detached.Last.VM = api.VM{Rack: name.Rack, VNI: name.VNI, MAC: name.MAC}
	return &detachedRecord{detached}
}

func convertReleasedFile(file *decodedRecord, info fs.FileInfo) (api.VMName, vmRecord) {
	saved := &file.savedVM
	switch {
	case file.Detached != nil:
		return file.Detached.Last.GetName(), &file.detachedRecord
	case saved.IsPlaceholder():
		return saved.GetName(), newAbsenceRecord(saved.GetName())
	case saved.State == api.VMFailed:
		// 0.2 has not saved the state from before. A superseded VM withdraws nothing.
		saved.State, saved.Failure = api.VMSuperseded, cmp.Or(saved.Cause, "the device has failed")
	}
	if !saved.IsManaged && saved.Revision == 0 {
		// 0.2 has not saved the start of the location epoch, but has written the file then.
		saved.Revision = fabric.Timestamp(info.ModTime().UnixNano())
	}
	if hasDevice(&saved.VM) && saved.Identity == (tap.Identity{}) {
		saved.ImportedFileTime = info.ModTime()
	}
	return saved.GetName(), saved
}

// readReleasedFile decodes the original with name, or else its copy. If both fail, it returns the error of one that exists.
func readReleasedFile[Content any](files releasedFiles, name string) (_ Content, _ fs.FileInfo, err error) {
	err = fs.ErrNotExist
	for _, directory := range []string{files.originals, files.copies} {
		if directory == "" {
			continue
		}
		var decoded Content
		path := filepath.Join(directory, name)
		content, readErr := os.ReadFile(path)
		info, statErr := os.Stat(path)
		// On a full disk, 0.3 overwrites a file in place, and ends its first page with a NUL byte until the truncation.
		content, _, _ = bytes.Cut(content, []byte{0})
		if readErr = cmp.Or(readErr, statErr, json.Unmarshal(content, &decoded)); readErr == nil {
			return decoded, info, nil
		} else if errors.Is(err, fs.ErrNotExist) {
			err = readErr
		}
	}
	return *new(Content), nil, err
}

// markImported renames the files, so that a later store, as after a redeployment, does not import them too.
func (files releasedFiles) markImported() (count int, err error) {
	for _, directory := range []string{files.originals, files.copies} {
		// A directory that cannot be listed has not been imported.
		names, _ := listReleasedNames(directory)
		for _, name := range names {
			path := filepath.Join(directory, name)
			count, err = count+1, cmp.Or(err, os.Rename(path, path+importedSuffix))
		}
	}
	return count, err
}
