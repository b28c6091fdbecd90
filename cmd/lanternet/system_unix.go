//go:build unix

package main

import (
	"os"
	"path/filepath"

	"github.com/spf13/cobra"
)

// withNodes marks a command that runs nodes, signals them or dials as one, which Windows refuses.
func withNodes(cmd *cobra.Command) *cobra.Command { return cmd }

// dataHome follows the XDG convention.
func dataHome() string {
	home, _ := os.UserHomeDir() // without one, the path is relative
	return filepath.Join(home, ".local", "share")
}

// takesEscapes reports whether a terminal obeys the sequences that redraw a line.
func takesEscapes(*os.File) bool { return true }

// markAsDownloaded has nothing to do: a saved file has no right to run.
func markAsDownloaded(string) {}
