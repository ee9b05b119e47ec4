package config

import (
	"fmt"
	"io"
	"os"
)

// MaxInputSize is the largest file that a user may pass, in bytes. It holds about 400,000 VMs.
const MaxInputSize = 32 << 20

// ReadInputFile is os.ReadFile for a file that a user names, which may be endless, such as /dev/zero.
func ReadInputFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, MaxInputSize+1))
	if len(data) > MaxInputSize {
		return nil, fmt.Errorf("%s is larger than %d MiB, the limit of an input file", path, MaxInputSize>>20)
	}
	return data, err
}
