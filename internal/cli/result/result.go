// Package result gives every command the same output flag and exit codes.
package result

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"
)

// The exit codes of every command.
const (
	ExitSuccess = 0
	// ExitNegative means that the command ran and its result is negative: a promise is violated,
	// an address is unknown or a node is unhealthy.
	ExitNegative = 1
	// ExitCouldNotRun is the code of every other error.
	ExitCouldNotRun = 2
)

type negativeError struct{ cause error }

func (negative negativeError) Error() string {
	if negative.cause == nil {
		return ""
	}
	return negative.cause.Error()
}

func (negative negativeError) Unwrap() error { return negative.cause }

// NewNegative returns an error with ExitNegative. Its message is empty if cause is nil.
func NewNegative(cause error) error { return negativeError{cause} }

// GetExitCode returns the exit code of a command that returned err.
func GetExitCode(err error) int {
	if err == nil {
		return ExitSuccess
	}
	if _, isNegative := errors.AsType[negativeError](err); isNegative {
		return ExitNegative
	}
	return ExitCouldNotRun
}

// AddJSONFlag gives --json to root and each command below it.
func AddJSONFlag(root *cobra.Command) {
	root.PersistentFlags().Bool("json", false, "print JSON; a node writes its log as JSON")
}

// IsJSON reports whether command has --json.
func IsJSON(command *cobra.Command) bool {
	isJSON, _ := command.Flags().GetBool("json")
	return isJSON
}

// Write prints value with --json, and otherwise calls writeText.
func Write(command *cobra.Command, value any, writeText func(io.Writer) error) error {
	if !IsJSON(command) {
		return writeText(command.OutOrStdout())
	}
	encoder := json.NewEncoder(command.OutOrStdout())
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

// FormatLine returns a function that prints one line.
func FormatLine(format string, arguments ...any) func(io.Writer) error {
	return func(output io.Writer) error {
		_, err := fmt.Fprintln(output, fmt.Sprintf(format, arguments...))
		return err
	}
}

// WriteNothing is the text of a command that has only an exit code, or has printed as it went.
func WriteNothing(io.Writer) error { return nil }

// ShowHelp is the body of a command that only groups others.
func ShowHelp(command *cobra.Command, _ []string) error { return command.Help() }
