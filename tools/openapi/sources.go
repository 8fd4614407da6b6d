package main

import (
	"cmp"
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"strconv"
	"strings"
)

// sources has what reflection cannot show.
type sources struct {
	// comments has those of PACKAGE.NAME and PACKAGE.TYPE.FIELD.
	comments map[string]string
	// namesByPath has the variable of each endpoint.
	namesByPath map[string]string
	// constants has the string constants of each PACKAGE.TYPE.
	constants map[string][]constant
}

type constant struct{ name, value, comment string }

func parseSources(rootDirectory string, packageNames ...string) (sources, error) {
	s := sources{map[string]string{}, map[string]string{}, map[string][]constant{}}
	for _, packageName := range packageNames {
		paths, err := filepath.Glob(filepath.Join(rootDirectory, "internal", packageName, "*.go"))
		if err != nil {
			return s, err
		}
		for _, path := range paths {
			if strings.HasSuffix(path, "_test.go") {
				continue
			}
			file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.ParseComments)
			if err != nil {
				return s, err
			}
			for _, declaration := range file.Decls {
				if general, ok := declaration.(*ast.GenDecl); ok {
					s.addDeclaration(packageName+".", general)
				}
			}
		}
	}
	return s, nil
}

func (s sources) addDeclaration(prefix string, declaration *ast.GenDecl) {
	for _, specification := range declaration.Specs {
		switch specification := specification.(type) {
		case *ast.TypeSpec:
			name := prefix + specification.Name.Name
			s.comments[name] = joinLines(cmp.Or(specification.Doc, declaration.Doc))
			if structure, ok := specification.Type.(*ast.StructType); ok {
				for _, field := range structure.Fields.List {
					for _, fieldName := range field.Names {
						s.comments[name+"."+fieldName.Name] = joinLines(cmp.Or(field.Doc, field.Comment))
					}
				}
			}
		case *ast.ValueSpec:
			s.addValue(prefix, specification, joinLines(cmp.Or(specification.Doc, declaration.Doc)))
		}
	}
}

func (s sources) addValue(prefix string, specification *ast.ValueSpec, comment string) {
	if len(specification.Values) != 1 {
		return
	}
	name := specification.Names[0].Name
	s.comments[prefix+name] = comment
	if call, ok := specification.Values[0].(*ast.CallExpr); ok && len(call.Args) > 0 {
		if path, ok := parseString(call.Args[0]); ok {
			s.namesByPath[path] = name
		}
	}
	typeName, hasType := specification.Type.(*ast.Ident)
	if value, ok := parseString(specification.Values[0]); ok && hasType {
		s.constants[prefix+typeName.Name] = append(s.constants[prefix+typeName.Name], constant{name, value, comment})
	}
}

func parseString(expression ast.Expr) (string, bool) {
	literal, ok := expression.(*ast.BasicLit)
	if !ok || literal.Kind != token.STRING {
		return "", false
	}
	value, err := strconv.Unquote(literal.Value)
	return value, err == nil
}

func joinLines(comment *ast.CommentGroup) string {
	return strings.Join(strings.Fields(comment.Text()), " ")
}
