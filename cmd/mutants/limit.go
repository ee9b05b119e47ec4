package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"regexp"
	"strconv"
)

var errOutOfMemory = errors.New("out of memory")

// outOfMemoryPattern matches the Go runtime's messages for a refused mapping.
var outOfMemoryPattern = regexp.MustCompile(`(?m)^fatal error: .*(out of memory|cannot allocate memory)`)

// runLimited runs a program whose processes may each have r.memoryLimitMiB of writable memory (RLIMIT_DATA).
func (r *runner) runLimited(ctx context.Context, program string, arguments ...string) (output, errorOutput []byte, err error) {
	shellArguments := []string{"-c", `ulimit -d "$0" && exec "$@"`, strconv.FormatUint(r.memoryLimitMiB<<10, 10), program}
	var errorBuffer bytes.Buffer
	command := exec.CommandContext(ctx, "sh", append(shellArguments, arguments...)...)
	command.Stderr = &errorBuffer
	output, err = command.Output()
	if err != nil && (outOfMemoryPattern.Match(output) || outOfMemoryPattern.Match(errorBuffer.Bytes())) {
		err = fmt.Errorf("%w with -memory %d", errOutOfMemory, r.memoryLimitMiB)
	}
	return output, errorBuffer.Bytes(), err
}
