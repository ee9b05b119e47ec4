package agent

import (
	"errors"
	"fmt"
	"io/fs"

	"bilvane.example/evpn/internal/config"
)

// CheckVMsKept refuses a successor that would not find the VMs of the running process.
func CheckVMsKept(running, next config.RackHost) error {
	if next.Admin == running.Admin {
		return nil
	}
	files, configured := newVMFiles(running.Admin), listConfiguredVMs(next)
	paths, err := files.listPaths()
	for _, path := range paths {
		switch file, err := readVMFile(path); {
		case errors.Is(err, fs.ErrNotExist), err == nil && file.IsConfigured && file.State.IsActive():
		case err != nil || file.Detached == nil:
			return fmt.Errorf("with another admin, the next start would not find the VMs in %s: migrate or detach them first", files.directory)
		case file.Detached.getDeletion() != nil || file.Detached.Offer != nil:
			return fmt.Errorf("with another admin, the next start would not finish the deletion or migration in %s: wait for its end", path)
		case configured[file.Detached.Last.GetName()] != config.VM{}:
			return fmt.Errorf("with another admin, the next start would attach the departed VM of %s again: remove it from vms", path)
		}
	}
	return err
}
