package main

import "testing"

// Planting every bug takes too long for each change, but a patch that has gone stale shows at once.
func TestEveryBugCanStillBePlanted(t *testing.T) {
	t.Chdir("../../..")
	for _, m := range all() {
		if _, err := m.patched(); err != nil {
			t.Errorf("%s: %v", m.name, err)
		}
	}
}
