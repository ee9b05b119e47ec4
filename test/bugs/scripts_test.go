package bugs

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"
)

const (
	scriptDirectory = "test/bugs/"
	scriptTimeout   = 15 * time.Minute
)

// verdictPattern matches the last line of a script in which a check has failed.
var verdictPattern = regexp.MustCompile(`(?m)^FAIL: .*\n\z`)

// failurePattern matches a failed check, and the exception of a thread, which does not end its script.
var failurePattern = regexp.MustCompile(`(?m)^(?:fail (.*)|Exception in thread .*)$`)

// release is an earlier binary that the scripts of a group in INDEX.tsv need. They read its path from variable.
type release struct{ commit, variable string }

var releasesByGroup = map[string]release{
	"upgrade": {"0e3c786", "EVPN_RELEASE"}, "upgrade-0.3": {"d932909", "EVPN_PREVIOUS_RELEASE"}, "upgrade-0.4": {"2e9e2cc1", "EVPN_RELEASE_0_4"},
}

// listScripts returns the paths of the scripts in INDEX.tsv, relative to repositoryRoot.
func listScripts(t *testing.T) (paths []string) {
	t.Helper()
	const scriptColumn = 3
	for _, row := range readRows(t, "INDEX.tsv") {
		paths = append(paths, scriptDirectory+row[scriptColumn]+".py")
	}
	return paths
}

// buildRelease returns the path in earlier.variable, or else that of a new build. A clone without the history gives a skipReason,
// in CI only with EVPN_SKIP_UPGRADE_TESTS.
func buildRelease(t *testing.T, earlier release) (path, skipReason string) {
	t.Helper()
	const missingCommitExitCode = 3
	if path = os.Getenv(earlier.variable); path != "" {
		return path, ""
	}
	path = filepath.Join(t.TempDir(), "evpn")
	build := exec.Command(repositoryRoot+"/scripts/build-release", earlier.commit, path)
	maySkip := os.Getenv("CI") == "" || os.Getenv("EVPN_SKIP_UPGRADE_TESTS") != ""
	if output, err := build.CombinedOutput(); maySkip && build.ProcessState.ExitCode() == missingCommitExitCode {
		return "", string(output)
	} else if err != nil {
		t.Fatalf("%v: %v\n%s", build.Args, err, output)
	}
	return path, ""
}

// runScript returns the exit code: 0 if the product is right, 1 if the bug shows, and any other after a setup error.
func runScript(ctx context.Context, path, binaryPath string, environment []string) (output string, exitCode int) {
	ctx, cancel := context.WithTimeout(ctx, scriptTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "python3", "-B", filepath.Join(repositoryRoot, path), binaryPath)
	command.Env = environment
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	command.WaitDelay = time.Second
	combined, err := command.CombinedOutput()
	if command.ProcessState == nil {
		return err.Error(), -1
	}
	return string(combined), command.ProcessState.ExitCode()
}

// findUnknownFailure returns the first failed check in output that knownChecks does not match, or the first exception
// that precedes a failed check and so may have caused it. It returns "" if there is none.
func findUnknownFailure(output string, knownChecks *regexp.Regexp) string {
	exception := ""
	for _, match := range failurePattern.FindAllStringSubmatch(output, -1) {
		switch line, check := match[0], match[1]; {
		case check == "":
			exception = line
		case exception != "":
			return exception
		case !knownChecks.MatchString(check):
			return line
		}
	}
	return ""
}

func TestOnlyKnownChecksMayFail(t *testing.T) {
	const known, other, exception = "fail frames: got 149", "fail frames: got 0", "Exception in thread Thread-1 (send):"
	knownChecks := parseKnownChecks(t, "script.py", `frames: got 14\d`, true)
	for _, test := range []struct{ output, expected string }{
		{"ok   owner: 1\n" + known, ""},
		{known + "\n" + other, other},
		{"fail lost frames: got 149", "fail lost frames: got 149"},
		{exception + "\n" + known, exception},
		{known + "\n" + exception, ""},
	} {
		if actual := findUnknownFailure(test.output, knownChecks); actual != test.expected {
			t.Errorf("findUnknownFailure(%q) = %q, expected %q", test.output, actual, test.expected)
		}
	}
}

func TestScripts(t *testing.T) {
	requireEnabled(t)
	if os.Geteuid() != 0 {
		if os.Getenv("CI") != "" {
			t.Fatal("network namespaces need root")
		}
		t.Skip("network namespaces need root")
	}
	binaryPath := filepath.Join(t.TempDir(), "evpn")
	if output, err := exec.Command("go", "build", "-buildvcs=false", "-o", filepath.Dir(binaryPath)+"/", repositoryRoot+"/cmd/evpn", repositoryRoot+"/plugins/...").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	failures, rows := readExpectedFailures(t), readRows(t, "INDEX.tsv")
	environment, skipReasons := os.Environ(), map[string]string{}
	for group, earlier := range releasesByGroup {
		path, skipReason := buildRelease(t, earlier)
		environment, skipReasons[group] = append(environment, earlier.variable+"="+path), skipReason
	}
	for index, path := range listScripts(t) {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".py"), func(t *testing.T) {
			t.Parallel()
			if skipReason := skipReasons[rows[index][0]]; skipReason != "" {
				t.Skip(skipReason)
			}
			output, exitCode := runScript(t.Context(), path, binaryPath, environment)
			// Python also exits with 1 after an uncaught exception, but only the harness prints a verdict.
			if exitCode != 0 && (exitCode != 1 || !verdictPattern.MatchString(output)) {
				t.Fatalf("%s has a setup error, exit code %d:\n%s", path, exitCode, output)
			}
			if failure, isListed := failures[path]; isListed {
				if line := findUnknownFailure(output, failure.knownChecks); line != "" {
					t.Fatalf("%s has %q, expected only failed checks that match %q:\n%s", path, line, failure.knownChecks, output)
				}
			}
			checkOutcome(t, failures, path, exitCode == 1, output)
		})
	}
}
