package driver

import (
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"
)

func TestClosestQuotaIsFound(t *testing.T) {
	root := t.TempDir()
	requireNoError(t, os.CopyFS(root, fstest.MapFS{
		"pod/cpu.max":              {Data: []byte("200000 100000\n")},
		"pod/node/cpu.max":         {Data: []byte("max 100000\n")},
		"cpu/cpu.cfs_quota_us":     {Data: []byte("50000\n")},
		"cpu/job/cpu.cfs_quota_us": {Data: []byte("-1\n")},
	}))
	for membership, expected := range map[string]string{
		"0::/pod/node\n": filepath.Join(root, "pod"),
		"0::/other\n":    "",
		"3:cpuset:/pod\n2:cpu,cpuacct:/job\n0::/\n": filepath.Join(root, "cpu"),
		"2:cpu:/docker/not-mounted\n":               filepath.Join(root, "cpu"),
		"":                                          "",
	} {
		if directory := findQuotaDirectory(root, membership); directory != expected {
			t.Errorf("%q gives %q, expected %q", membership, directory, expected)
		}
	}
}

func TestFileOutsideProcIsReplaced(t *testing.T) {
	replacement := filepath.Join(t.TempDir(), "loadavg")
	requireNoError(t, os.WriteFile(replacement, nil, 0o600))
	for path, expected := range map[string]bool{replacement: true, "/proc/self/stat": false} {
		file, err := os.Open(path)
		requireNoError(t, err)
		if isReplaced := isReplacedProcFile(int(file.Fd())); isReplaced != expected {
			t.Errorf("%s counts as replaced: %t, expected %t", path, isReplaced, expected)
		}
		requireNoError(t, file.Close())
	}
}
