//go:build unix

package rawio

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// Inherit gives what root has just made to the owner of its directory, who would otherwise be locked out.
// It does nothing for any other user, or on a file system that refuses.
func Inherit(path string) {
	if os.Geteuid() != 0 {
		return
	}
	// The directory is held open, so its owner cannot redirect the gift with a symbolic link.
	dir, err := os.OpenRoot(filepath.Dir(filepath.Clean(path)))
	if err != nil {
		return
	}
	defer dir.Close()
	parent, made := statOf(dir.Stat(".")), statOf(dir.Lstat(filepath.Base(path)))
	if parent == nil || made == nil || parent.Uid == 0 {
		return
	}
	hardLinked := made.Mode&syscall.S_IFMT != syscall.S_IFDIR && made.Nlink > 1 // so it may be any file of root's
	if made.Uid == 0 && !hardLinked {
		_ = dir.Lchown(filepath.Base(path), int(parent.Uid), int(parent.Gid))
	}
}

// CopyOwner gives a draft the owner and group of the file that it replaces, as far as this user may.
func CopyOwner(draft *os.File, old fs.FileInfo) {
	if stat := statOf(old, nil); stat != nil && draft.Chown(int(stat.Uid), int(stat.Gid)) != nil {
		_ = draft.Chown(-1, int(stat.Gid))
	}
}

// HasOtherNames reports whether a file has several hard links.
func HasOtherNames(info fs.FileInfo) bool {
	stat := statOf(info, nil)
	return stat != nil && stat.Nlink > 1
}

// FileID returns a file's device and inode, which are zero for a file in memory.
func FileID(info fs.FileInfo) (device, inode uint64) {
	if stat := statOf(info, nil); stat != nil {
		return uint64(stat.Dev), stat.Ino //nolint:unconvert // its type differs among systems
	}
	return 0, 0
}

func statOf(info fs.FileInfo, err error) *syscall.Stat_t {
	if err != nil {
		return nil
	}
	stat, _ := info.Sys().(*syscall.Stat_t)
	return stat
}
