//go:build unix

package rawio

import (
	"errors"
	"syscall"
)

// UserSignal is the signal that the system leaves to a program.
const UserSignal = syscall.SIGUSR1

// OwnGroup starts a child in a process group of its own.
func OwnGroup() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

// WithZeros lends zeros that are aligned to a page. They are mapped, so they take no memory, and leave no garbage.
func WithZeros(size int, use func(zeros []byte) error) error {
	zeros, err := syscall.Mmap(-1, 0, size, syscall.PROT_READ, syscall.MAP_ANON|syscall.MAP_PRIVATE)
	if err != nil {
		return err
	}
	return errors.Join(use(zeros), syscall.Munmap(zeros))
}

func descriptorLimit() (_ uint64, limited bool) {
	var limit syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	return limit.Cur, err == nil
}
