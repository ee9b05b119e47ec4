package recordlog

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// appendFile is a file that is open for appending.
type appendFile struct {
	*os.File
	// isInMemory means that the file system is a tmpfs, on which a write waits for no disk.
	isInMemory bool
}

func openAppendFile(path string) (*appendFile, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	var status unix.Statfs_t
	return &appendFile{file, unix.Fstatfs(int(file.Fd()), &status) == nil && status.Type == unix.TMPFS_MAGIC}, nil
}

// appendData bypasses the scheduler if the write cannot block. Otherwise each one wakes the runtime's monitor thread, which costs
// more than the write (journal/switch-record-log.md). data is not empty.
func (file *appendFile) appendData(data []byte) error {
	if file.isInMemory {
		if count, _, errno := unix.RawSyscall(unix.SYS_WRITE, file.Fd(), uintptr(unsafe.Pointer(&data[0])), uintptr(len(data))); errno == 0 {
			data = data[count:]
		}
	}
	if len(data) == 0 {
		return nil
	}
	_, err := file.Write(data)
	return err
}
