package operator

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"bilvane.example/evpn/client"
)

// OpenSockets asks the node at each of paths for its identity. A directory stands for its NAME.sock and
// NAME/admin.sock files. It fails if no node answers.
func OpenSockets(ctx context.Context, paths []string, timeouts Timeouts) (*Fabric, error) {
	paths, err := ExpandDirectories(paths)
	if err != nil {
		return nil, err
	}
	opened, nameCounts := &Fabric{Timeouts: timeouts}, map[string]int{}
	for _, path := range paths {
		nameCounts[deriveName(path)]++
	}
	for _, path := range paths {
		member := &Node{Name: deriveName(path), Client: client.NewUnix(path), socketPath: path}
		if nameCounts[member.Name] > 1 {
			member.Name = path
		}
		opened.Nodes = append(opened.Nodes, member)
	}
	answers, err := AskNodes(ctx, opened, opened.Nodes, (*client.Client).GetStatus)
	for index, answer := range answers {
		member := opened.Nodes[index]
		if member.Role, member.RouterID, member.Site = answer.Result.Role, answer.Result.RouterID, answer.Result.Site; answer.Error == "" {
			err = nil
		}
	}
	return opened, err
}

// ExpandDirectories replaces each directory in paths by its sockets.
func ExpandDirectories(paths []string) (sockets []string, err error) {
	for _, path := range paths {
		if info, err := os.Stat(path); err != nil || !info.IsDir() {
			sockets = append(sockets, path)
			continue
		}
		// Glob fails only for an invalid pattern.
		names, _ := fs.Glob(os.DirFS(path), "*.sock")
		nested, _ := fs.Glob(os.DirFS(path), "*/admin.sock")
		if len(names)+len(nested) == 0 {
			return nil, fmt.Errorf("--admin: directory %s has no readable NAME.sock or NAME/admin.sock", path)
		}
		for _, name := range slices.Concat(names, nested) {
			sockets = append(sockets, filepath.Join(path, name))
		}
	}
	return sockets, nil
}

// deriveName returns the NAME of NAME.sock or NAME/admin.sock.
func deriveName(path string) string {
	if directory := filepath.Dir(path); filepath.Base(path) == "admin.sock" && directory != "." {
		return filepath.Base(directory)
	}
	return strings.TrimSuffix(filepath.Base(path), ".sock")
}
