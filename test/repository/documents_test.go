package repository_test

import (
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/require"
)

var (
	linkPattern            = regexp.MustCompile(`\]\(([^):#]*)#?([^):]*)\)`) // A colon would make it a URL.
	headingPattern         = regexp.MustCompile(`(?m)^#+ (.*)$`)
	testNamePattern        = regexp.MustCompile("`(Test[A-Z]\\w*)")
	testDeclarationPattern = regexp.MustCompile(`(?m)^func (Test\w+)\(`)
	// anchorOmissions matches the characters of a heading that its anchor lacks.
	anchorOmissions = regexp.MustCompile(`[^\w -]`)
)

func readText(t *testing.T, filePath string) string {
	t.Helper()
	text, err := os.ReadFile(path.Join(rootDirectory, filePath))
	require.NoError(t, err)
	return string(text)
}

func listAnchors(text string) (anchors []string) {
	for _, heading := range headingPattern.FindAllStringSubmatch(text, -1) {
		anchors = append(anchors, strings.ReplaceAll(anchorOmissions.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-"))
	}
	return anchors
}

func TestDocumentLinksResolve(t *testing.T) {
	for _, document := range listFiles(t, ".md") {
		for _, link := range linkPattern.FindAllStringSubmatch(readText(t, document), -1) {
			target, anchor := path.Join(path.Dir(document), link[1]), link[2]
			if link[1] == "" {
				target = document
			}
			if _, err := os.Stat(path.Join(rootDirectory, target)); err != nil {
				t.Errorf("%s links to %s, which does not exist", document, target)
			} else if anchor != "" && !slices.Contains(listAnchors(readText(t, target)), anchor) {
				t.Errorf("%s links to #%s, which is no heading of %s", document, anchor, target)
			}
		}
	}
}

// indexTests returns the directories that declare each test.
func indexTests(t *testing.T) map[string][]string {
	directoriesByName := map[string][]string{}
	for _, filePath := range listFiles(t, ".go") {
		if strings.HasSuffix(filePath, "_test.go") {
			for _, match := range testDeclarationPattern.FindAllStringSubmatch(readText(t, filePath), -1) {
				directoriesByName[match[1]] = append(directoriesByName[match[1]], path.Dir(filePath))
			}
		}
	}
	return directoriesByName
}

func TestDocumentsNameExistingTests(t *testing.T) {
	directoriesByName := indexTests(t)
	for _, document := range listFiles(t, ".md") {
		for _, name := range testNamePattern.FindAllStringSubmatch(readText(t, document), -1) {
			if !strings.HasPrefix(document, "journal/") && directoriesByName[name[1]] == nil {
				t.Errorf("%s names %s, which does not exist", document, name[1])
			}
		}
	}
}

// TestGuaranteesNameExistingTests looks up each test of a table row in the
// directory that precedes it in the row, or else in test/faults.
func TestGuaranteesNameExistingTests(t *testing.T) {
	directoriesByName := indexTests(t)
	reference, testCount := regexp.MustCompile("`([a-z/]+)`:|`(Test\\w+)"), 0
	for line := range strings.Lines(readText(t, "docs/guarantees.md")) {
		directory := "test/faults"
		for _, match := range reference.FindAllStringSubmatch(line, -1) {
			if match[1] != "" {
				directory = match[1]
			} else if testCount++; !slices.Contains(directoriesByName[match[2]], directory) {
				t.Errorf("%s has no %s", directory, match[2])
			}
		}
	}
	if testCount == 0 {
		t.Fatal("the document names no test")
	}
}
