package agent

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"bilvane.example/evpn/internal/agent/vmstore"
	"bilvane.example/evpn/internal/sys/atomicfile"
)

// A location file in ADMIN_SOCKET.vms and one in FILE.vms say where the store is. They let it follow a change of data_dir, and
// are the evidence by which a start tells a missing or outdated store from a new one.
const locationFileName = "data_dir"

// storeLocation is the content of a location file.
type storeLocation struct {
	// directory has the location file, and path the store.
	directory, path string
	// mountPoint and version are zero in a file of 0.4. Each copy that the store has left elsewhere has at most version.Generation.
	mountPoint string
	version    vmstore.Version
	// inode identifies the directory at path, which a bind mount does not change.
	inode string
}

func (location storeLocation) getFilePath() string {
	return filepath.Join(location.directory, locationFileName)
}

// describeInode returns "" if path is missing.
func describeInode(path string) string {
	var status unix.Stat_t
	if unix.Stat(path, &status) != nil {
		return ""
	}
	return fmt.Sprintf("%d:%d", status.Dev, status.Ino)
}

// readLocations omits a file that was not written in its directory, because a copy names another process's store.
func readLocations(released releasedFiles) (locations []storeLocation) {
	for _, directory := range []string{released.copies, released.originals} {
		location := storeLocation{directory: directory}
		// Without the file, a start relies on data_dir alone.
		content, _ := os.ReadFile(location.getFilePath())
		lines := append(strings.Split(string(content), "\n"), "", "", "", "")
		if directory != "" && lines[0] == directory && lines[1] != "" {
			location.path, location.mountPoint, location.inode = lines[1], lines[2], lines[4]
			_, _ = fmt.Sscanf(lines[3], "%x %d", &location.version.ID, &location.version.Generation)
			locations = append(locations, location)
		}
	}
	return locations
}

// writeLocations leaves a file that differs only in the generation.
func writeLocations(released releasedFiles, current storeLocation) {
	written := readLocations(released)
	for _, current.directory = range []string{released.originals, released.copies} {
		isCurrent := slices.ContainsFunc(written, func(other storeLocation) bool {
			other.version.Generation = current.version.Generation
			return other == current
		})
		if current.directory != "" && !isCurrent && os.MkdirAll(current.directory, 0o700) == nil {
			content := fmt.Sprintf("%s\n%s\n%s\n%x %d\n%s\n", current.directory, current.path, current.mountPoint, current.version.ID, current.version.Generation, current.inode)
			// The configuration directory may be read-only. The other location file then suffices until a reboot.
			_ = atomicfile.Write(current.getFilePath(), strings.NewReader(content), 0o600)
		}
	}
}

// checkLocations returns an error if the location files show that a start in path with contents would lack confirmed changes.
func checkLocations(locations []storeLocation, path string, contents vmstore.Contents) (err error) {
	var filePaths []string
	for _, location := range locations {
		filePaths = append(filePaths, location.getFilePath())
		switch {
		case err != nil:
		case location.path == path && location.mountPoint != "" && location.inode != describeInode(path) && vmstore.CheckMounted(location.mountPoint) != nil:
			// Any store here is one that the file system has hidden.
			err = vmstore.CheckMounted(location.mountPoint)
		case contents.Records != nil:
			if location.path != path && contents.ID == location.version.ID && contents.Generation <= location.version.Generation &&
				!slices.ContainsFunc(locations, func(other storeLocation) bool {
					return other.path == path && other.version.Generation >= location.version.Generation
				}) {
				err = fmt.Errorf("it is an outdated copy of the store in %s, which is missing", location.path)
			}
		case location.path != path:
		case vmstore.HasFiles(path) && contents.ID == 0:
			err = fmt.Errorf("%w: both are empty", vmstore.ErrDamaged)
		}
	}
	if err != nil {
		return fmt.Errorf("%w; to start without the missing changes, delete %s", err, strings.Join(filePaths, " and "))
	}
	return nil
}
