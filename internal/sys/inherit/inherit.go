// Package inherit passes open descriptors and state to the program that replaces this process by execve
// (journal/rack-handover.md). Its state is global, because the descriptor table is.
package inherit

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"
)

// manifestVariable has the descriptor of a memfd with the manifest as JSON. The environment would expose keys, and has a size limit.
const manifestVariable = "EVPN_HANDOVER"

type manifest struct {
	// Scope must be equal in both programs, or the successor takes nothing.
	Scope       string                     `json:"scope"`
	Descriptors map[string]int             `json:"descriptors"`
	States      map[string]json.RawMessage `json:"states"`
}

var (
	mutex sync.Mutex
	// offered is nil until BeginOffer.
	offered  *manifest
	received manifest
)

// BeginOffer makes OfferDescriptor and OfferState take effect. The process must then call Exec, or exit.
func BeginOffer(scope string) {
	mutex.Lock()
	defer mutex.Unlock()
	if offered == nil {
		offered = &manifest{Scope: scope, Descriptors: map[string]int{}, States: map[string]json.RawMessage{}}
	}
}

// OfferDescriptor keeps a duplicate of descriptor open for the successor. If that fails, the successor opens the file anew.
func OfferDescriptor(name string, descriptor int) (isOffered bool) {
	mutex.Lock()
	defer mutex.Unlock()
	if offered == nil {
		return false
	}
	if _, isOffered := offered.Descriptors[name]; isOffered {
		return true
	}
	duplicate, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
	if err == nil {
		offered.Descriptors[name] = duplicate
	}
	return err == nil
}

// OfferState passes state to the successor as JSON.
func OfferState(name string, state any) (err error) {
	mutex.Lock()
	defer mutex.Unlock()
	if offered != nil {
		offered.States[name], err = json.Marshal(state)
	}
	return err
}

// Exec replaces the process by the program at path, which gets what was offered. It returns only on failure.
func Exec(path string, arguments []string) error {
	mutex.Lock()
	defer mutex.Unlock()
	environment := os.Environ()
	if offered != nil {
		descriptor, err := writeManifest(offered)
		if err != nil {
			return fmt.Errorf("write the handover's manifest: %w", err)
		}
		environment = append(environment, fmt.Sprint(manifestVariable, "=", descriptor))
	}
	return unix.Exec(path, arguments, environment)
}

// writeManifest returns a descriptor that outlasts execve, as those of content then do.
func writeManifest(content *manifest) (descriptor int, err error) {
	encoded, err := json.Marshal(content)
	if err != nil {
		return 0, err
	}
	if descriptor, err = unix.MemfdCreate("evpn-handover", 0); err != nil {
		return 0, err
	}
	if count, err := unix.Write(descriptor, encoded); count != len(encoded) {
		return 0, errors.Join(io.ErrShortWrite, err)
	}
	for _, kept := range content.Descriptors {
		if _, err := unix.FcntlInt(uintptr(kept), unix.F_SETFD, 0); err != nil {
			return 0, err
		}
	}
	return descriptor, nil
}

// Receive reads what the predecessor has offered, if there was one. It closes everything unless that was for scope.
func Receive(scope string) error {
	value, isSet := os.LookupEnv(manifestVariable)
	if !isSet {
		return nil
	}
	descriptor, err := strconv.Atoi(value)
	if err = errors.Join(err, os.Unsetenv(manifestVariable)); err != nil {
		return fmt.Errorf("%s is %q, expected a descriptor: %w", manifestVariable, value, err)
	}
	file := os.NewFile(uintptr(descriptor), manifestVariable)
	defer file.Close()
	var content manifest
	if err := json.NewDecoder(io.NewSectionReader(file, 0, math.MaxInt64)).Decode(&content); err != nil {
		return fmt.Errorf("read the manifest of %s=%d: %w", manifestVariable, descriptor, err)
	}
	for _, kept := range content.Descriptors {
		unix.CloseOnExec(kept)
	}
	mutex.Lock()
	received = content
	mutex.Unlock()
	if content.Scope != scope {
		DiscardUnclaimed()
	}
	return nil
}

// TakeDescriptor gives the caller the descriptor that was offered under name.
func TakeDescriptor(name string) (descriptor int, isFound bool) {
	mutex.Lock()
	defer mutex.Unlock()
	descriptor, isFound = received.Descriptors[name]
	delete(received.Descriptors, name)
	return descriptor, isFound
}

// TakeState returns the state that was offered under name. One that does not decode counts as absent.
func TakeState[State any](name string) (state State, isFound bool) {
	mutex.Lock()
	defer mutex.Unlock()
	encoded := received.States[name]
	delete(received.States, name)
	var decoded State
	if json.Unmarshal(encoded, &decoded) != nil {
		return state, false
	}
	return decoded, true
}

// DiscardUnclaimed closes the descriptors, and forgets the states, that nothing has taken.
func DiscardUnclaimed() {
	mutex.Lock()
	defer mutex.Unlock()
	for _, descriptor := range received.Descriptors {
		_ = unix.Close(descriptor) // Linux releases the descriptor in every case.
	}
	received = manifest{}
}
