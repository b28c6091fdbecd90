//go:build unix

package main

import (
	"os"
	"path/filepath"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/lanternet/lanternet/quorum"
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

const letterAttribute = "user.lanternet.id"

// markAsLetter notes which letter a file holds. Where no mark is kept, a letter that comes again gets a second file.
func markAsLetter(path string, id quorum.Hash) { _ = unix.Setxattr(path, letterAttribute, id[:], 0) }

func isLetter(path string, id quorum.Hash) bool {
	var marked quorum.Hash
	_, err := unix.Getxattr(path, letterAttribute, marked[:])
	return err == nil && marked == id
}
