package main

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const (
	moduleDirectory = "../.."
	modulePrefix    = "bilvane.example/evpn/"
	internalPrefix  = modulePrefix + "internal/"
)

// layers lists the packages from the bottom up. A package imports only from its own layer or lower
// ones. A subpackage is in the layer of its parent, unless it is listed itself.
var layers = [][]string{
	{"api", "client"},
	{"codec/bgp", "core/tuning", "core/timing", "core/vrf", "core/release", "core/testtier"},
	{"core/node", "sys/pressure", "config"},
	// The DHCP library has the types of package net in its interface.
	append([]string{"codec/dhcp"}, protocolPackages...),
	{"sys/inherit", "sys/driver", "sys/store", "sys/mtls", "sys/seal", "sys/pki", "sys/tap", "sys/carrier", "sys/atomicfile", "sys/diskworker", "sys/backup", "sys/recordlog"},
	{"admin"},
	{"agent"},
	{"daemon"},
	{"lab"},
	{"lab/control", "lab/sim", "lab/explore"},
	{"lab/runner", "lab/member", "lab/peerbench"},
	{"ops/deploy", "ops/operator"},
	{"ops/web"},
	{"cli"},
}

// protocolPackages hold the state machines of the nodes, and what they are built from.
var protocolPackages = []string{
	"codec/bgp", "codec/wire", "codec/packet", "codec/portpolicy",
	"link/mtu", "link/shedding", "link/bfd", "link/steering", "link/clock", "link/session", "link/peering", "link/linkstate",
	"replication/table", "replication/recovery", "replication/replica", "replication/durability", "replication/vrfsync", "replication/voting",
	"interop/rib", "interop/gateway",
	"reflector", "edge", "rack",
	"edge/device", "edge/links", "edge/paths", "edge/tenants", "edge/flowcache", "edge/forwarding", "edge/feeds", "edge/learning", "edge/irb",
}

// deterministicPackages run unchanged in the simulator.
var deterministicPackages = append([]string{"api", "api/fabric", "core/node", "core/vrf", "sys/pressure", "lab/topology", "lab/plan", "lab/workload"}, protocolPackages...)

// publicDirectories hold the packages that other modules may import.
var publicDirectories = []string{"api", "client"}

// parsePackages returns the files, without tests, of each public package and each under internal/, which is not part of its name.
func parsePackages(t *testing.T) map[string][]*ast.File {
	t.Helper()
	packages := map[string][]*ast.File{}
	for _, directory := range append([]string{"internal"}, publicDirectories...) {
		err := fs.WalkDir(os.DirFS(moduleDirectory), directory, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
				return err
			}
			file, err := parser.ParseFile(token.NewFileSet(), filepath.Join(moduleDirectory, path), nil, parser.SkipObjectResolution)
			name := strings.TrimPrefix(filepath.Dir(path), "internal/")
			packages[name] = append(packages[name], file)
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	return packages
}

func TestPublicPackagesImportOnlyTheStandardLibrary(t *testing.T) {
	isPublic := func(name string) bool { return slices.Contains(publicDirectories, strings.Split(name, "/")[0]) }
	for name, files := range parsePackages(t) {
		for _, path := range listImports(files) {
			if isPublic(name) && strings.Contains(path, ".") && !isPublic(strings.TrimPrefix(path, modulePrefix)) {
				t.Errorf("the public package %s imports %s", name, path)
			}
		}
	}
}

func listImports(files []*ast.File) []string {
	var paths []string
	for _, file := range files {
		for _, spec := range file.Imports {
			paths = append(paths, strings.Trim(spec.Path.Value, `"`))
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}

func findLayer(name string) int {
	for ; name != "."; name = filepath.Dir(name) {
		if index := slices.IndexFunc(layers, func(layer []string) bool { return slices.Contains(layer, name) }); index >= 0 {
			return index
		}
	}
	return -1
}

func TestImportsPointDown(t *testing.T) {
	for name, files := range parsePackages(t) {
		if findLayer(name) < 0 {
			t.Errorf("package %s is in no layer", name)
			continue
		}
		for _, path := range listImports(files) {
			if imported, isInternal := strings.CutPrefix(path, internalPrefix); isInternal && findLayer(imported) > findLayer(name) {
				t.Errorf("%s imports %s, which is in a higher layer", name, imported)
			}
		}
	}
}

func TestStateMachinesAreDeterministic(t *testing.T) {
	forbiddenImports := []string{"net", "net/http", "os", "os/exec", "syscall", "crypto/rand", "math/rand", "golang.org/x/sys/unix"}
	clockFunctions := []string{"Now", "Since", "Until", "Sleep", "After", "AfterFunc", "Tick", "NewTimer", "NewTicker"}
	packages := parsePackages(t)
	for _, name := range deterministicPackages {
		if len(packages[name]) == 0 {
			t.Errorf("package %s does not exist", name)
		}
		for _, path := range listImports(packages[name]) {
			if slices.Contains(forbiddenImports, path) || path == internalPrefix+"sys/driver" || path == internalPrefix+"sys/store" {
				t.Errorf("%s imports %s", name, path)
			}
		}
		for _, file := range packages[name] {
			for syntax := range ast.Preorder(file) {
				switch syntax := syntax.(type) {
				case *ast.GoStmt:
					t.Errorf("%s starts a goroutine", name)
				case *ast.SelectorExpr:
					if qualifier, isIdentifier := syntax.X.(*ast.Ident); isIdentifier && qualifier.Name == "time" && slices.Contains(clockFunctions, syntax.Sel.Name) {
						t.Errorf("%s calls time.%s", name, syntax.Sel.Name)
					}
				}
			}
		}
	}
}

func TestCheckerSharesNoProtocolLogic(t *testing.T) {
	packages := parsePackages(t)
	if len(packages["lab/check"]) == 0 {
		t.Fatal("package lab/check does not exist")
	}
	// The plan and the topology are the checker's ground truth. They import the nodes' configuration
	// and the hash of the LAG to generate the load, so the search stops at them.
	groundTruth := []string{"lab/plan", "lab/topology", "lab/scenario"}
	reached := []string{"lab/check"}
	for index := 0; index < len(reached); index++ {
		for _, path := range listImports(packages[reached[index]]) {
			imported, isInternal := strings.CutPrefix(path, internalPrefix)
			if slices.Contains(protocolPackages, imported) {
				t.Errorf("the checker imports %s through %s", imported, reached[index])
			} else if isInternal && !slices.Contains(reached, imported) && !slices.Contains(groundTruth, imported) {
				reached = append(reached, imported)
			}
		}
	}
}
