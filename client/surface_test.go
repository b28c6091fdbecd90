package client_test

import (
	"go/ast"
	"go/doc"
	"go/parser"
	"go/token"
	"os/exec"
	"path"
	"slices"
	"strings"
	"testing"
)

func goList(t *testing.T, args ...string) []string {
	output, err := exec.Command("go", append([]string{"list"}, args...)...).Output()
	if err != nil {
		t.Fatal(err)
	}
	return strings.Fields(string(output))
}

func TestTheClientPullsInNoServer(t *testing.T) {
	for _, imported := range goList(t, "-deps", ".") {
		for _, part := range []string{"/internal/daemon/api", "/internal/protocol/core", "/internal/protocol/quota", "/internal/daemon/store", "/connect", "/pebble/v2"} {
			if strings.HasSuffix(imported, part) {
				t.Errorf("it imports %s", imported)
			}
		}
	}
}

// A program cannot name an internal type, nor read its documentation.
func TestTheClientExposesNoInternalType(t *testing.T) {
	var internal []string
	for _, imported := range goList(t, "-f", `{{join .Imports " "}}`, ".") {
		if strings.Contains(imported, "/internal/") {
			internal = append(internal, path.Base(imported))
		}
	}
	set, files := token.NewFileSet(), []*ast.File{}
	for _, name := range goList(t, "-f", `{{join .GoFiles " "}}`, ".") {
		file, err := parser.ParseFile(set, name, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		files = append(files, file)
	}
	exported, err := doc.NewFromFiles(set, files, "client")
	if err != nil {
		t.Fatal(err)
	}
	check := func(declaration ast.Node) {
		for node := range ast.Preorder(declaration) {
			if name, ok := node.(*ast.SelectorExpr); ok && slices.Contains(internal, name.X.(*ast.Ident).Name) {
				t.Errorf("%v: %v.%v", set.Position(name.Pos()), name.X, name.Sel)
			}
		}
	}
	functions := exported.Funcs
	for _, kind := range exported.Types {
		check(kind.Decl)
		functions = slices.Concat(functions, kind.Funcs, kind.Methods)
	}
	for _, function := range functions {
		check(function.Decl.Type)
	}
}
