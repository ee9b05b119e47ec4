package tap

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"

	"golang.org/x/sys/unix"
)

const threadNamespacePath = "/proc/thread-self/ns/net"

// openInNamespace calls open in the network namespace at namespacePath, or in the process's own if that is empty.
func openInNamespace[T any](namespacePath string, open func() (T, error)) (opened T, err error) {
	if namespacePath == "" {
		return open()
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread()
		var original *os.File
		if original, err = os.Open(threadNamespacePath); err != nil {
			return
		}
		defer original.Close()
		if err = enterNamespace(namespacePath); err == nil {
			opened, err = open()
		}
		// A locked thread ends with its goroutine, but the main thread would stay, and keep the namespace from being deleted.
		if unix.Setns(int(original.Fd()), unix.CLONE_NEWNET) == nil {
			runtime.UnlockOSThread()
		}
	}()
	<-done
	return opened, err
}

func enterNamespace(path string) error {
	// Without O_NONBLOCK, the path of a FIFO would block.
	namespace, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	defer namespace.Close()
	if err := unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET); err != nil {
		return fmt.Errorf("enter network namespace %s: %w", path, err)
	}
	return nil
}

func readInode(path string) (uint64, error) {
	var status unix.Stat_t
	err := unix.Stat(path, &status)
	return status.Ino, err
}

// checkNamespace returns an error once only the device's own descriptor keeps its network namespace in existence.
// The kernel of such a deleted guest would go on answering probes.
func (device *Device) checkNamespace() error {
	isReference := func(path string) bool {
		inode, err := readInode(path)
		return err == nil && inode == device.Identity.NamespaceInode
	}
	if device.namespaceReference == "" || isReference(device.namespaceReference) {
		return nil
	}
	for _, path := range listNamespaceReferences(device.Identity.NamespaceInode) {
		if isReference(path) {
			device.namespaceReference = path
			return nil
		}
	}
	return errors.New("the network namespace has been deleted")
}

// listNamespaceReferences returns the mounts, processes and descriptors of other processes that hold the network
// namespace with inode. What this process may not read, or what ends meanwhile, is left out.
func listNamespaceReferences(inode uint64) (paths []string) {
	target := fmt.Sprintf("net:[%d]", inode)
	mounts, _ := os.ReadFile("/proc/self/mountinfo")
	for line := range strings.Lines(string(mounts)) {
		if fields := strings.Fields(line); len(fields) > 4 && fields[3] == target {
			paths = append(paths, fields[4])
		}
	}
	ownDescriptors := fmt.Sprintf("/proc/%d/fd/", os.Getpid())
	for _, pattern := range []string{"/proc/[0-9]*/ns/net", "/proc/[0-9]*/fd/*"} {
		if len(paths) > 0 {
			break
		}
		candidates, _ := filepath.Glob(pattern)
		for _, path := range candidates {
			if link, _ := os.Readlink(path); link == target && !strings.HasPrefix(path, ownDescriptors) {
				paths = append(paths, path)
			}
		}
	}
	return paths
}
