package vmstore

import (
	"bytes"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

// operationKind names a method of Disk.
type operationKind uint8

const (
	readOperation operationKind = iota
	checkOperation
	extendOperation
	writeOperation
)

// fileOperation has the arguments of a method of Disk.
type fileOperation struct {
	Kind              operationKind
	Path, MountPoint  string
	Size, Offset, End int
	Checksum          uint32
	Expected, Content []byte
	// OmitsReserve saves a read the transfer of the unused bytes.
	OmitsReserve bool
}

// run opens the file each time, so that it notices a deletion, and does not keep the file system from becoming read-only.
func (operation *fileOperation) run() ([]byte, error) {
	// The file system's return would hide what is written below its mount point.
	if err := CheckMounted(operation.MountPoint); err != nil {
		return nil, err
	}
	switch operation.Kind {
	case readOperation:
		content, err := os.ReadFile(operation.Path)
		if errors.Is(err, fs.ErrNotExist) {
			return nil, nil
		}
		if operation.OmitsReserve {
			// The last header may end with zeros.
			content = content[:min(len(content), len(bytes.TrimRight(content, "\x00"))+frameHeaderSize)]
		}
		return content, err
	case checkOperation:
		return nil, operation.checkFile()
	case extendOperation:
		directory := filepath.Dir(operation.Path)
		if err := os.MkdirAll(directory, 0o700); err != nil {
			return nil, err
		}
		return nil, errors.Join(operation.changeFile(os.O_CREATE, operation.extendFile), syncDirectory(directory), syncDirectory(filepath.Dir(directory)))
	case writeOperation:
	}
	err := operation.changeFile(0, operation.writeFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, ErrChanged
	}
	return nil, err
}

func (operation *fileOperation) checkFile() error {
	file, err := os.Open(operation.Path)
	if err != nil {
		return err
	}
	defer file.Close()
	checksum := crc32.New(checksumTable)
	_, err = io.Copy(checksum, io.NewSectionReader(file, int64(operation.Offset), int64(operation.End-operation.Offset)))
	info, statErr := file.Stat()
	if err := errors.Join(err, statErr); err != nil {
		return err
	}
	if checksum.Sum32() != operation.Checksum || info.Size() < int64(operation.Size) {
		return ErrChanged
	}
	return unix.Faccessat(unix.AT_FDCWD, operation.Path, unix.W_OK, unix.AT_EACCESS)
}

func (operation *fileOperation) changeFile(flags int, change func(*os.File) error) (err error) {
	file, err := os.OpenFile(operation.Path, os.O_RDWR|flags, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	// The child of the previous rack process may still be in a write.
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX); err != nil {
		return os.NewSyscallError("flock", err)
	}
	return change(file)
}

func (operation *fileOperation) writeFile(file *os.File) error {
	actual := make([]byte, len(operation.Expected))
	if count, err := file.ReadAt(actual, int64(operation.Offset)); err != nil && !errors.Is(err, io.EOF) {
		return err
	} else if !bytes.Equal(actual[:count], operation.Expected) {
		return ErrChanged
	}
	if _, err := file.WriteAt(operation.Content, int64(operation.Offset)); err != nil {
		return err
	}
	return os.NewSyscallError("fdatasync "+operation.Path, unix.Fdatasync(int(file.Fd())))
}

// extendFile also fills the holes of a sparse copy. It keeps no partial extension, whose space the other file may need.
func (operation *fileOperation) extendFile(file *os.File) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	// A full disk may refuse fallocate also for blocks that the file has.
	size := int64(operation.Size)
	if status, _ := info.Sys().(*syscall.Stat_t); info.Size() >= size && status.Blocks*512 >= info.Size() {
		return file.Sync()
	}
	if err = os.NewSyscallError("fallocate "+file.Name(), unix.Fallocate(int(file.Fd()), 0, 0, size)); errors.Is(err, errors.ErrUnsupported) {
		err = overwriteFile(file, size)
	}
	if err != nil {
		return errors.Join(err, file.Truncate(info.Size()))
	}
	return file.Sync()
}

// overwriteFile writes the first size bytes of file again, with zeros beyond its end.
func overwriteFile(file *os.File, size int64) error {
	content := make([]byte, size)
	if _, err := file.ReadAt(content, 0); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	_, err := file.WriteAt(content, 0)
	return err
}

// syncDirectory skips a directory that this user may not read, or whose file system is read-only or has no sync.
func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err == nil {
		err = errors.Join(directory.Sync(), directory.Close())
	}
	if errors.Is(err, os.ErrPermission) || errors.Is(err, unix.EROFS) || errors.Is(err, unix.EINVAL) {
		return nil
	}
	return err
}
