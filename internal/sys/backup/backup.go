// Package backup turns a reflector's store into one file, a gzipped tar archive, and back.
package backup

import (
	"archive/tar"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/sys/atomicfile"
	"bilvane.example/evpn/internal/sys/store"
)

// temporaryName is in the data directory, so that a snapshot can link the store's files, and a restored
// store can be renamed.
const temporaryName = "backup.tmp"

// Write archives a consistent snapshot of disk, whose directory is dataDirectory. It writes nothing unless
// the snapshot is intact, and checkComplete accepts it. Calls must not overlap.
func Write(output io.Writer, disk *store.Store, dataDirectory string, checkComplete func() error) (err error) {
	snapshotPath := filepath.Join(dataDirectory, temporaryName)
	if err := os.RemoveAll(snapshotPath); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(snapshotPath)) }()
	if err = disk.Snapshot(snapshotPath); err == nil {
		err = disk.VerifySnapshot(snapshotPath)
	}
	if err != nil {
		return fmt.Errorf("snapshot of the store: %w", err)
	}
	if err := checkComplete(); err != nil {
		return err
	}
	compressor, err := gzip.NewWriterLevel(output, gzip.BestSpeed)
	if err != nil {
		return err
	}
	archive := tar.NewWriter(compressor)
	if err := archive.AddFS(os.DirFS(snapshotPath)); err != nil {
		return err
	}
	return errors.Join(archive.Close(), compressor.Close())
}

// Restore makes the archive in input the store of dataDirectory, which must not have one, and returns its
// number of live addresses. It first opens the store with options, and after an error leaves none.
func Restore(input io.Reader, dataDirectory string, options store.Options) (addressCount int, err error) {
	lock, err := store.LockEmptyDirectory(dataDirectory)
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	stagingPath := filepath.Join(dataDirectory, temporaryName)
	if err := errors.Join(os.RemoveAll(stagingPath), os.MkdirAll(stagingPath, 0o700)); err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(stagingPath)) }()
	if err := extractArchive(input, stagingPath); err != nil {
		return 0, fmt.Errorf("not an intact backup: %w", err)
	}
	disk, err := store.Lock(stagingPath, options)
	if mismatch, isMismatch := errors.AsType[*store.FabricMismatchError](err); isMismatch {
		// The file that it names is temporary.
		return 0, fmt.Errorf("%w: %s; if this is the same fabric, restore with the reflector's former configuration, and then delete %s in data_dir",
			store.ErrOtherFabric, mismatch.Conflict, strings.TrimPrefix(mismatch.IdentityPath, stagingPath+string(filepath.Separator)))
	} else if err != nil {
		return 0, err
	}
	stagedPath := disk.GetDatabasePath()
	addressCount, err = markBackup(disk)
	if err := errors.Join(err, disk.Close()); err != nil {
		return 0, err
	}
	return addressCount, atomicfile.Rename(stagedPath, filepath.Join(dataDirectory, filepath.Base(stagedPath)))
}

func extractArchive(input io.Reader, directory string) error {
	decompressor, err := gzip.NewReader(input)
	if err != nil {
		return err
	}
	for archive := tar.NewReader(decompressor); ; {
		header, err := archive.Next()
		switch {
		case errors.Is(err, io.EOF):
			// The checksum follows the end of the archive.
			_, err = io.Copy(io.Discard, decompressor)
			return err
		case err != nil:
		case !filepath.IsLocal(header.Name):
			err = fmt.Errorf("the path %q leaves the archive", header.Name)
		case header.Typeflag == tar.TypeDir:
			err = os.Mkdir(filepath.Join(directory, header.Name), 0o700)
		case header.Typeflag == tar.TypeReg:
			err = atomicfile.Write(filepath.Join(directory, header.Name), archive, 0o600)
		default:
			err = fmt.Errorf("%q is not a file or a directory", header.Name)
		}
		if err != nil {
			return err
		}
	}
}

// markBackup reads the whole of disk, and sets node.StoreMetadata.IsBackup.
func markBackup(disk *store.Store) (addressCount int, err error) {
	// Load would create an empty store.
	if files, _ := os.ReadDir(disk.GetDatabasePath()); len(files) == 0 {
		return 0, errors.New("the archive holds no store")
	}
	var metadata node.StoreMetadata
	isIntact, err := disk.Load(func(part store.Contents) {
		metadata = part.Metadata
		for _, segment := range part.Tables {
			addressCount += segment.CountLive()
		}
	})
	if err == nil && !isIntact {
		err = errors.New("the store in the backup is damaged")
	}
	if err != nil {
		return 0, err
	}
	return addressCount, disk.MarkBackup(metadata.SavedAt)
}
