package rawio

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"unsafe"

	"golang.org/x/sys/windows"
)

// Go ignores a file's mode on Windows, where a new file is as open as its directory. On a second disk that is to all
// users. So whatever has a private mode is created with an access list of its own: for this user and the system.

const (
	// ReadAndSync opens a file that is to be read and synced. Windows syncs only a file that is open for writing.
	ReadAndSync = os.O_RDWR
	// DraftMode leaves a draft as open as its directory, since Chmod could not widen its access list.
	DraftMode fs.FileMode = 0o666

	shareAll = windows.FILE_SHARE_READ | windows.FILE_SHARE_WRITE | windows.FILE_SHARE_DELETE
)

// Create makes a file that does not exist, to read and write. The file can be renamed or removed while it is open.
func Create(path string, mode fs.FileMode) (*os.File, error) {
	access, err := accessFor(mode, "")
	if err != nil {
		return nil, err
	}
	const rights = windows.GENERIC_READ | windows.GENERIC_WRITE
	return open(path, rights, access, windows.CREATE_NEW, windows.FILE_ATTRIBUTE_NORMAL)
}

func open(path string, rights uint32, access *windows.SecurityAttributes, how, flags uint32) (*os.File, error) {
	name, err := longName(path)
	if err != nil {
		return nil, err
	}
	handle, err := windows.CreateFile(name, rights, shareAll, access, how, flags, 0)
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	return os.NewFile(uintptr(handle), path), nil
}

// longName spells a path so that it may have over 260 characters, as package os does.
func longName(path string) (*uint16, error) {
	full, err := filepath.Abs(path)
	switch {
	case err != nil:
		return nil, err
	case strings.HasPrefix(full, `\\?\`), strings.HasPrefix(full, `\\.\`):
	case strings.HasPrefix(full, `\\`):
		full = `\\?\UNC` + full[1:]
	default:
		full = `\\?\` + full
	}
	return windows.UTF16PtrFromString(full)
}

func makeOneDir(path string, mode fs.FileMode) error {
	access, err := accessFor(mode, "OICI") // which all that is made in the directory inherits
	if err != nil {
		return err
	}
	name, err := longName(path)
	if err != nil {
		return err
	}
	if err := windows.CreateDirectory(name, access); err != nil && !errors.Is(err, fs.ErrExist) {
		return &fs.PathError{Op: "mkdir", Path: path, Err: err}
	}
	return nil
}

// accessFor returns nil for a mode that is not private.
func accessFor(mode fs.FileMode, inheritance string) (*windows.SecurityAttributes, error) {
	if mode&0o077 != 0 {
		return nil, nil
	}
	user, err := windows.GetCurrentProcessToken().GetTokenUser()
	if err != nil {
		return nil, err
	}
	const text = "O:%[1]sD:P(A;%[2]s;FA;;;%[1]s)(A;%[2]s;FA;;;SY)"
	access := new(windows.SecurityAttributes)
	access.Length = uint32(unsafe.Sizeof(*access))
	access.SecurityDescriptor, err = windows.SecurityDescriptorFromString(fmt.Sprintf(text, user.User.Sid, inheritance))
	return access, err
}

// SyncDir makes the names in a directory durable. That takes the right to add a file or a directory to it.
// A user who has neither right has added no name.
func SyncDir(path string) error {
	const addFile, addDirectory = windows.FILE_WRITE_DATA, windows.FILE_APPEND_DATA
	for _, right := range []uint32{addFile, addDirectory} {
		dir, err := open(path, right, nil, windows.OPEN_EXISTING, windows.FILE_FLAG_BACKUP_SEMANTICS)
		if err == nil {
			return errors.Join(dir.Sync(), dir.Close())
		}
		if !errors.Is(err, fs.ErrPermission) {
			return err
		}
	}
	return nil
}

func renameUnlessTaken(from, to string) error {
	old, oldErr := longName(from)
	name, nameErr := longName(to)
	if err := errors.Join(oldErr, nameErr); err != nil {
		return err
	}
	return windows.MoveFileEx(old, name, windows.MOVEFILE_WRITE_THROUGH)
}

// CheckPrivate fails for a file that is open to anyone but its owner, this user, the system and the administrators.
func CheckPrivate(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	const asked = windows.OWNER_SECURITY_INFORMATION | windows.DACL_SECURITY_INFORMATION
	security, err := windows.GetSecurityInfo(windows.Handle(file.Fd()), windows.SE_FILE_OBJECT, asked)
	if err != nil {
		return &fs.PathError{Op: "read the access list of", Path: path, Err: err}
	}
	user, err := windows.GetCurrentProcessToken().GetTokenUser()
	if err != nil {
		return err
	}
	if !isPrivate(security, user.User.Sid) {
		const text = `%[1]s is open to other users; run icacls "%[1]s" /reset, ` +
			`and then icacls "%[1]s" /inheritance:r /grant *%[2]s:F`
		return fmt.Errorf(text, path, user.User.Sid)
	}
	return nil
}

func isPrivate(security *windows.SECURITY_DESCRIPTOR, user *windows.SID) bool {
	owner, _, ownerErr := security.Owner()
	list, _, err := security.DACL()
	if ownerErr != nil || err != nil || list == nil { // no list, as on FAT, lets everyone in
		return false
	}
	for i := range uint32(list.AceCount) {
		var entry *windows.ACCESS_ALLOWED_ACE
		if windows.GetAce(list, i, &entry) != nil {
			return false
		}
		if entry.Header.AceType == windows.ACCESS_DENIED_ACE_TYPE {
			continue
		}
		if entry.Header.AceType != windows.ACCESS_ALLOWED_ACE_TYPE {
			return false
		}
		who := (*windows.SID)(unsafe.Pointer(&entry.SidStart))
		own := who.Equals(user) || who.Equals(owner) || who.IsWellKnown(windows.WinCreatorOwnerRightsSid)
		privileged := who.IsWellKnown(windows.WinLocalSystemSid) || who.IsWellKnown(windows.WinBuiltinAdministratorsSid)
		if !own && !privileged {
			return false
		}
	}
	return true
}

// Inherit does nothing: what an administrator makes in another user's directory is the administrator's.
func Inherit(string) {}

// CopyOwner does nothing, likewise.
func CopyOwner(*os.File, fs.FileInfo) {}

// HasOtherNames is false, since a FileInfo has no count of links here. So other names keep the old content.
func HasOtherNames(fs.FileInfo) bool { return false }
