package api

import (
	"errors"
	"fmt"
)

// ErrorCode is the stable name of the cause of a failed call. A response has it in the header ErrorCodeHeader.
type ErrorCode string

// ErrorCodeHeader is in every response to a failed operation.
const ErrorCodeHeader = "Evpn-Error-Code"

// ProblemMediaType in the Accept header of a request selects a Problem, instead of text, as the body of a failed call.
const ProblemMediaType = "application/problem+json"

const (
	// CodeMalformed is a body that is not one JSON value of the request's type.
	CodeMalformed ErrorCode = "malformed"
	// CodeForbidden is an operation or a rack that the caller's certificate does not permit.
	CodeForbidden ErrorCode = "forbidden"
	// CodeUnsupported is an operation that the node's role or release lacks.
	CodeUnsupported ErrorCode = "unsupported"
	// CodeCursorExpired is the cursor of another process, or one that the retained changes do not reach.
	CodeCursorExpired ErrorCode = "cursor_expired"
	// CodeBusy means that too many requests are waiting. A later one may succeed.
	CodeBusy ErrorCode = "busy"
	// CodeInvalid is a request with a wrong value, or a wrong combination of keys.
	CodeInvalid ErrorCode = "invalid"
	// CodeUnknownRack is a rack that the process does not host.
	CodeUnknownRack ErrorCode = "unknown_rack"
	// CodeNotFound is a VM or a port name that the rack does not have.
	CodeNotFound ErrorCode = "not_found"
	// CodeConflict means that the VM, its port name or its device is already attached otherwise.
	CodeConflict ErrorCode = "conflict"
	// CodeWrongState is an operation that the VM's state does not permit.
	CodeWrongState ErrorCode = "wrong_state"
	// CodeBadDevice is a device that is missing, or that cannot be a port.
	CodeBadDevice ErrorCode = "bad_device"
	// CodeNotAdmitted is a VM that a switch refuses, by its segments or limits.
	CodeNotAdmitted ErrorCode = "not_admitted"
	// CodeStorageFailed means that the disk has not taken the change.
	CodeStorageFailed ErrorCode = "storage_failed"
	// CodeNotReady means that the node's table is incomplete. Another node, or a later request, may answer.
	CodeNotReady ErrorCode = "not_ready"
	// CodeRefused is any other refusal. A later release may give it a more specific code.
	CodeRefused ErrorCode = "refused"
)

// Problem is the body of a failed call, as in RFC 9457.
type Problem struct {
	Status int       `json:"status"`
	Code   ErrorCode `json:"code"`
	// Detail is for people, and may change between releases.
	Detail string `json:"detail"`
}

// codedError adds a code to an error, and keeps its text.
type codedError struct {
	error
	code ErrorCode
}

func (err *codedError) Unwrap() error { return err.error }

// Errorf is fmt.Errorf for an error with code.
func Errorf(code ErrorCode, format string, arguments ...any) error {
	return WithCode(code, fmt.Errorf(format, arguments...))
}

// WithCode returns err with code, unless it is nil or has a code already.
func WithCode(code ErrorCode, err error) error {
	if err == nil || GetErrorCode(err) != "" {
		return err
	}
	return &codedError{err, code}
}

// GetErrorCode returns the first code in the tree of err. It is empty for a call that has no answer from its node, and may have taken effect.
func GetErrorCode(err error) ErrorCode {
	if coded, isCoded := errors.AsType[*codedError](err); isCoded {
		return coded.code
	}
	return ""
}
