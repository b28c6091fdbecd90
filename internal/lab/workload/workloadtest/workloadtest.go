// Package workloadtest gives tests the files in workloads/.
package workloadtest

import (
	"os"
	"testing"

	"github.com/lanternet/lanternet/internal/lab/workload"
)

// Shipped reads a workload by its name, for a test in a package directly under internal/lab.
func Shipped(t *testing.T, name string) *workload.Workload {
	t.Helper()
	file, err := os.ReadFile("../../../workloads/" + name + ".json")
	if err != nil {
		t.Fatal(err)
	}
	w, err := workload.Parse(file)
	if err != nil {
		t.Fatal(err)
	}
	return w
}
