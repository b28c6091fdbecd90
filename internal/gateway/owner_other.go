//go:build !linux

package gateway

import (
	"errors"
	"net/netip"
)

func socketOwner(_, _ netip.AddrPort) (user int, err error) {
	return 0, errors.New("only Linux names the owner of a socket")
}
