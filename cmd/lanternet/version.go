package main

import (
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/lanternet/lanternet/internal/daemon/store"
	"github.com/lanternet/lanternet/internal/wire"
)

// version is set by deploy/release.sh.
var version string

const versionHelp = `Print the version, and those of the wire and disk formats.

The version is that of the release, or else names the commit. "go run" records
neither, so the build is also named by the start of the program's SHA-256.`

func (a *app) versionCommand() *cobra.Command {
	return &cobra.Command{
		Use: "version", Short: "Print the version, and those of the wire and disk formats", Long: versionHelp, Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			v := struct {
				Version string `json:"version"`
				Build   string `json:"build"`
				Go      string `json:"go"`
				Wire    int    `json:"wire"`
				Disk    int    `json:"disk"`
			}{ownVersion(), ownChecksum(), runtime.Version(), wire.Version, store.Version}
			return a.print(v, func(w io.Writer) {
				fmt.Fprintf(w, "lanternet %s (build %.12s, %s), wire format %d, disk format %d\n", v.Version, v.Build, v.Go, v.Wire, v.Disk)
			})
		},
	}
}

func ownVersion() string {
	info, ok := debug.ReadBuildInfo()
	switch {
	case version != "":
		return version
	case ok && info.Main.Version != "(devel)":
		return info.Main.Version
	}
	return "unreleased"
}

func ownChecksum() string {
	path, _ := os.Executable() // without a path, reading fails
	program, err := os.ReadFile(path)
	if err != nil {
		return "unknown"
	}
	return fmt.Sprintf("%x", sha256.Sum256(program))
}
