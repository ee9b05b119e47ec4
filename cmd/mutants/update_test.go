package main

import (
	"testing"
	"testing/fstest"
)

func TestMutantFollowsARefactoring(t *testing.T) {
	original := mutant{Name: "m", File: "a/round.go", Old: "if r.count != t.count {", New: "if r.count < t.limit {", Scenario: "a/s.yaml"}
	for name, test := range map[string]struct {
		sources map[string]string
		// expected has no file if an error is expected.
		expected mutant
	}{
		"unchanged":    {map[string]string{"a/round.go": original.Old, "b/round.go": original.Old}, original},
		"moved":        {map[string]string{"b/round.go": original.Old, "a/other.go": original.Old}, mutant{File: "b/round.go", Old: original.Old, New: original.New}},
		"renamed file": {map[string]string{"b/other.go": original.Old, "b/other_test.go": original.Old}, mutant{File: "b/other.go", Old: original.Old, New: original.New}},
		"renamed field": {
			map[string]string{"b/round.go": "if r.size != t.size {}; if a.size != t.size {"},
			mutant{File: "b/round.go", Old: "if r.size != t.size {", New: "if r.size < t.limit {"},
		},
		"ambiguous":            {sources: map[string]string{"a/round.go": "if r.size != t.size {}; if r.sum != t.sum {"}},
		"inconsistent rename":  {sources: map[string]string{"a/round.go": "if r.size != t.count {"}},
		"mostly other names":   {sources: map[string]string{"a/round.go": "if a.size != t.size {"}},
		"a different operator": {sources: map[string]string{"a/round.go": "if r.count == t.count {"}},
	} {
		t.Run(name, func(t *testing.T) {
			files := fstest.MapFS{"b/s.yaml": {}}
			for path, source := range test.sources {
				files[path] = &fstest.MapFile{Data: []byte(source)}
			}
			tree, err := readSourceTree(files)
			if err != nil {
				t.Fatal(err)
			}
			test.expected.Name, test.expected.Scenario = original.Name, "b/s.yaml"
			if actual, err := tree.relocateMutant(original); (err != nil) != (test.expected.File == "") || err == nil && actual != test.expected {
				t.Errorf("got %+v and error %v, expected %+v", actual, err, test.expected)
			}
		})
	}
}

func TestReplaceEntryKeepsCommentsAndOtherEntries(t *testing.T) {
	const other = "# Comment\n- name: other\n  file: a.go\n  old: \"a\"\n  new: \"b\"\n"
	actual := replaceEntry(other+"- name: m\n  file: a.go\n  old: \"a\"\n  new: \"b\"\n  focus: dense\n", &mutant{Name: "m", File: "b.go", Old: "c\n"})
	if expected := other + "- name: m\n  file: b.go\n  old: \"c\\n\"\n  new: \"\"\n  focus: dense\n"; actual != expected {
		t.Errorf("got %q, expected %q", actual, expected)
	}
}
