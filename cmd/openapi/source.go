package main

import (
	"cmp"
	"fmt"
	"go/ast"
	"go/build"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

const apiPath = "bilvane.example/evpn/api"

// source holds the types and the comments of package api and its subpackages.
type source struct {
	directory string
	files     *token.FileSet
	standard  types.Importer
	packages  map[string]*types.Package
	api       *types.Package
	// comments is keyed by the position of a declared name.
	comments map[token.Pos]string
}

func loadSource(directory string) (loaded *source, err error) {
	loaded = &source{directory: directory, files: token.NewFileSet(), packages: map[string]*types.Package{}, comments: map[token.Pos]string{}}
	loaded.standard = importer.ForCompiler(loaded.files, "gc", openExportData)
	loaded.api, err = loaded.Import(apiPath)
	return loaded, err
}

// openExportData asks the go command, because a binary that is built with -trimpath does not know GOROOT.
func openExportData(path string) (io.ReadCloser, error) {
	output, err := exec.Command("go", "list", "-export", "-f", "{{.Export}}", path).Output()
	if err != nil {
		return nil, fmt.Errorf("go list %s: %w", path, err)
	}
	return os.Open(strings.TrimSpace(string(output)))
}

// Import implements types.Importer.
func (s *source) Import(path string) (*types.Package, error) {
	subdirectory, isOwn := strings.CutPrefix(path, apiPath)
	if !isOwn {
		return s.standard.Import(path)
	} else if known := s.packages[path]; known != nil {
		return known, nil
	}
	listing, err := build.ImportDir(s.directory+subdirectory, 0)
	if err != nil {
		return nil, err
	}
	var files []*ast.File
	for _, name := range listing.GoFiles {
		file, err := parser.ParseFile(s.files, filepath.Join(listing.Dir, name), nil, parser.ParseComments)
		if err != nil {
			return nil, err
		}
		files = append(files, file)
		s.collectComments(file)
	}
	s.packages[path], err = (&types.Config{Importer: s, IgnoreFuncBodies: true}).Check(path, s.files, files, nil)
	return s.packages[path], err
}

func (s *source) collectComments(file *ast.File) {
	add := func(comment *ast.CommentGroup, names ...*ast.Ident) {
		if comment != nil && len(names) > 0 {
			s.comments[names[0].Pos()] = strings.Join(strings.Fields(comment.Text()), " ")
		}
	}
	// ungrouped is the comment of the present declaration, unless that has parentheses.
	var ungrouped *ast.CommentGroup
	for syntax := range ast.Preorder(file) {
		switch syntax := syntax.(type) {
		case *ast.GenDecl:
			if ungrouped = syntax.Doc; syntax.Lparen.IsValid() {
				ungrouped = nil
			}
		case *ast.TypeSpec:
			add(cmp.Or(syntax.Doc, ungrouped), syntax.Name)
		case *ast.ValueSpec:
			add(cmp.Or(syntax.Doc, ungrouped), syntax.Names...)
		case *ast.Field:
			add(syntax.Doc, syntax.Names...)
		}
	}
}

// addDescription returns described with the comment of declared, if that has one.
func (s *source) addDescription(described object, declared types.Object) object {
	if comment := s.comments[declared.Pos()]; comment != "" {
		described["description"] = comment
	}
	return described
}
