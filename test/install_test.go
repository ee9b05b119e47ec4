package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// runInstallation runs script in an empty directory, with the root of the module in SOURCE.
func runInstallation(t *testing.T, script string) *workspace {
	space := newWorkspace(t)
	source, err := filepath.Abs("..")
	requireNoError(t, err)
	command := exec.Command("sh", "-ec", script)
	command.Dir, command.Env = space.directory, append(os.Environ(), "SOURCE="+source, "GIT_CONFIG_GLOBAL=/dev/null")
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", script, err, output)
	}
	space.binary = filepath.Join(space.directory, "bin/evpn")
	t.Cleanup(func() { space.runCommand("lab down") })
	return space
}

func (space *workspace) expectWorkingLab(scenarioPath string) {
	space.t.Helper()
	space.expectCommand("lab up "+scenarioPath, 0, "The lab is up")
	space.waitForCommand("lab ping 0", 0, "reply in")
	space.expectCommand("lab down --json", 0, `"stopped": true`)
}

func TestLabStartsFromReleaseArchive(t *testing.T) {
	t.Parallel()
	space := runInstallation(t, `
		"$SOURCE/scripts/release" 1.2.3 .
		sha256sum --check evpn-1.2.3-linux-*.sha256
		mkdir bin
		tar -xzf evpn-1.2.3-linux-*.tar.gz -C bin --strip-components 1
		ls bin/LICENSE bin/CHANGELOG.md bin/docs/operations.md bin/deploy/alerts.yaml`)
	space.expectCommand("version", 0, "evpn 1.2.3 ")
	space.expectWorkingLab("bin/scenarios/maintenance.yaml")
}

func TestLabStartsFromGitURL(t *testing.T) {
	t.Parallel()
	findProgram(t, "git")
	// The origin is a commit of the working tree, so a file that .gitignore hides fails the build.
	space := runInstallation(t, `
		git init --quiet --bare origin.git
		git --git-dir origin.git --work-tree "$SOURCE" add --all
		git --git-dir origin.git --work-tree "$SOURCE" -c user.name=test -c user.email=test@example.com commit --quiet --message test
		git --git-dir origin.git tag v1.2.3
		git clone --quiet "file://$PWD/origin.git" clone
		CGO_ENABLED=0 GOBIN="$PWD/bin" go -C clone install -trimpath -buildvcs=true ./cmd/evpn
		rm -rf clone origin.git`)
	space.expectCommand("version", 0, "evpn v1.2.3 ")
	space.expectWorkingLab("")
}
