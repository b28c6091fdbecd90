package main

import (
	"errors"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/sys/windows"

	"github.com/lanternet/lanternet/quorum"
)

// withNodes refuses a command that runs nodes, signals them or dials as one.
func withNodes(cmd *cobra.Command) *cobra.Command {
	cmd.RunE = func(*cobra.Command, []string) error {
		return fail(exitUsage, errors.New("nodes do not run on Windows"), "run this command on Linux, or in WSL 2")
	}
	return cmd
}

// dataHome does not roam. A copy of a client's state on another machine would be a second sender in its streams.
func dataHome() string {
	local, _ := os.UserCacheDir() // %LocalAppData%; without it, the path is relative
	return local
}

// takesEscapes has a console obey the sequences that redraw a line, and reports whether it will.
func takesEscapes(device *os.File) bool {
	var mode uint32
	console := windows.Handle(device.Fd())
	return windows.GetConsoleMode(console, &mode) == nil &&
		windows.SetConsoleMode(console, mode|windows.ENABLE_VIRTUAL_TERMINAL_PROCESSING) == nil
}

// markAsDownloaded has Windows treat a file as one from the Internet. Its sender chose its name, and so whether it runs.
func markAsDownloaded(path string) {
	_ = os.WriteFile(path+":Zone.Identifier", []byte("[ZoneTransfer]\r\nZoneId=3\r\n"), 0o666) // FAT keeps no such mark
}

const letterStream = ":lanternet.id"

// markAsLetter notes which letter a file holds. Where no mark is kept, a letter that comes again gets a second file.
func markAsLetter(path string, id quorum.Hash) { _ = os.WriteFile(path+letterStream, id[:], 0o666) }

func isLetter(path string, id quorum.Hash) bool {
	marked, err := os.ReadFile(path + letterStream)
	return err == nil && string(marked) == string(id[:])
}

// forbidCoreDumps has nothing to do: Go turns Windows Error Reporting off.
func forbidCoreDumps() {}
