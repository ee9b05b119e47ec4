package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"go/token"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// This file follows the mutants to where a refactoring has moved their files, and applies its renamed identifiers.

var identifierPattern = regexp.MustCompile(`\b[A-Za-z_]\w*`)

// sourceTree holds the content of each Go file but the tests, and the path of each YAML file, relative to the module's root.
type sourceTree struct {
	sources   map[string]string
	yamlPaths []string
}

func readSourceTree(root fs.FS) (*sourceTree, error) {
	tree := &sourceTree{sources: map[string]string{}}
	return tree, fs.WalkDir(root, ".", func(name string, _ fs.DirEntry, err error) error {
		if err == nil && path.Ext(name) == ".yaml" {
			tree.yamlPaths = append(tree.yamlPaths, name)
		} else if err == nil && path.Ext(name) == ".go" && !strings.HasSuffix(name, "_test.go") {
			var source []byte
			source, err = fs.ReadFile(root, name)
			tree.sources[name] = string(source)
		}
		return err
	})
}

// compileRenamingPattern returns a pattern for text with any identifiers, and the identifier of text for each of its groups.
func compileRenamingPattern(text string) (pattern *regexp.Regexp, identifiers []string) {
	return regexp.MustCompile(identifierPattern.ReplaceAllStringFunc(regexp.QuoteMeta(text), func(word string) string {
		if token.IsKeyword(word) {
			return word
		}
		identifiers = append(identifiers, word)
		return `\b(\w+)`
	})), identifiers
}

// listRenames maps identifiers to their differing counterparts in matched. It reports false if one has two counterparts,
// or if more than half of them differ.
func listRenames(identifiers, matched []string) (renames map[string]string, isRenaming bool) {
	counterparts, renames := map[string]string{}, map[string]string{}
	for index, identifier := range identifiers {
		if previous, isKnown := counterparts[identifier]; isKnown && previous != matched[index] {
			return nil, false
		}
		if counterparts[identifier] = matched[index]; identifier != matched[index] {
			renames[identifier] = matched[index]
		}
	}
	return renames, 2*len(renames) <= len(counterparts)
}

// relocateText returns m for the occurrence of m.Old with the fewest renamed identifiers.
// Among equal ones it prefers m.File, and then a file of that name.
func (tree *sourceTree) relocateText(m mutant) (mutant, error) {
	pattern, identifiers := compileRenamingPattern(m.Old)
	best, bestDistance, bestCount := m, 0, 0
	for name, source := range tree.sources {
		for _, match := range pattern.FindAllStringSubmatch(source, -1) {
			renames, isRenaming := listRenames(identifiers, match[1:])
			distance := 3 * len(renames)
			if path.Base(name) != path.Base(m.File) {
				distance += 2
			} else if name != m.File {
				distance++
			}
			if isRenaming && (bestCount == 0 || distance < bestDistance) {
				best.File, best.Old, bestDistance, bestCount = name, match[0], distance, 1
				best.New = identifierPattern.ReplaceAllStringFunc(m.New, func(word string) string { return cmp.Or(renames[word], word) })
			} else if isRenaming && distance == bestDistance {
				bestCount++
			}
		}
	}
	if bestCount != 1 {
		return m, fmt.Errorf("mutant %s: found %d candidates for %q, expected 1", m.Name, bestCount, m.Old)
	}
	return best, nil
}

// relocateMutant returns m with its present file, text and scenario.
func (tree *sourceTree) relocateMutant(m mutant) (mutant, error) {
	if m.Scenario != "" && !slices.Contains(tree.yamlPaths, m.Scenario) {
		candidates := slices.DeleteFunc(slices.Clone(tree.yamlPaths), func(name string) bool { return path.Base(name) != path.Base(m.Scenario) })
		if len(candidates) != 1 {
			return m, fmt.Errorf("mutant %s: found %d candidates for %s, expected 1", m.Name, len(candidates), m.Scenario)
		}
		m.Scenario = candidates[0]
	}
	if strings.Count(tree.sources[m.File], m.Old) == 1 {
		return m, nil
	}
	return tree.relocateText(m)
}

// replaceEntry returns list, the content of mutants.yaml, with the values of m in its entry. Comments stay.
func replaceEntry(list string, m *mutant) string {
	values := map[string]string{"  file": m.File, "  old": strconv.Quote(m.Old), "  new": strconv.Quote(m.New), "  scenario": m.Scenario}
	lines, name := strings.Split(list, "\n"), ""
	for index, line := range lines {
		key, value, _ := strings.Cut(line, ": ")
		if key == "- name" {
			name = value
		} else if replacement, isReplaced := values[key]; isReplaced && name == m.Name {
			lines[index] = key + ": " + replacement
		}
	}
	return strings.Join(lines, "\n")
}

// updateMutants rewrites the entries of mutants that no longer apply. It reports each one that it cannot find, or that does not compile.
func (r *runner) updateMutants(ctx context.Context, mutants []mutant) error {
	tree, err := readSourceTree(os.DirFS("."))
	if err != nil {
		return err
	}
	content, err := os.ReadFile(r.listPath)
	if err != nil {
		return err
	}
	list := string(content)
	var failures []error
	for _, m := range mutants {
		updated, err := tree.relocateMutant(m)
		if err == nil && updated != m {
			list = replaceEntry(list, &updated)
			fmt.Printf("%-44s %s: %s\n", m.Name, updated.File, updated.Old)
		}
		if err == nil {
			err = r.compileMutant(ctx, &updated)
		}
		failures = append(failures, err)
	}
	return errors.Join(append(failures, os.WriteFile(r.listPath, []byte(list), 0o600))...)
}

func (r *runner) compileMutant(ctx context.Context, m *mutant) error {
	overlayPath, err := m.writeOverlay(r.directory)
	if err != nil {
		return err
	}
	if output, err := exec.CommandContext(ctx, "go", "build", "-overlay="+overlayPath, "./"+path.Dir(m.File)).CombinedOutput(); err != nil {
		return fmt.Errorf("mutant %s: build: %w\n%s", m.Name, err, output)
	}
	return nil
}
