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
	linkPattern     = regexp.MustCompile(`\]\(([^):#]*)#?([^):]*)\)`) // A colon would make it a URL.
	headingPattern  = regexp.MustCompile(`(?m)^#+ (.*)$`)
	testNamePattern = regexp.MustCompile("`(Test[A-Z]\\w*)")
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

func TestDocumentsNameExistingTests(t *testing.T) {
	var source strings.Builder
	for _, filePath := range listFiles(t, ".go") {
		source.WriteString(readText(t, filePath))
	}
	for _, document := range listFiles(t, ".md") {
		for _, name := range testNamePattern.FindAllStringSubmatch(readText(t, document), -1) {
			if path.Dir(document) != "journal" && !strings.Contains(source.String(), "func "+name[1]+"(") {
				t.Errorf("%s names %s, which does not exist", document, name[1])
			}
		}
	}
}
