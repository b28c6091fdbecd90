package main

import (
	"os"
	"testing"
)

func TestTheCommittedPlotShowsTheFigures(t *testing.T) {
	want, err := draw(figures)
	if err != nil {
		t.Fatal(err)
	}
	got, err := os.ReadFile("../../docs/performance.svg")
	if err != nil {
		t.Fatal(err)
	}
	if string(got) != want {
		t.Error("the plot is stale: run `go run ./speed/headline > docs/performance.svg`")
	}
}

func TestBadFiguresAreRefused(t *testing.T) {
	for name, data := range map[string]string{
		"no rows":           `[{"title": "a"}]`,
		"a missing figure":  `[{"rows": [{"name": "a", "p99_ms": [1]}]}]`,
		"a misspelled name": `[{"rows": [{"name": "a", "p99_ms": [1], "cpu_ms": [1], "our": true}]}]`,
	} {
		if _, err := draw([]byte(data)); err == nil {
			t.Errorf("a file with %s was drawn", name)
		}
	}
}
