package gateway

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"

	"golang.org/x/sys/unix"
)

// These are the structures of sock_diag(7). A port is big-endian, and all else in the machine's order.
type (
	socketID struct {
		LocalPort, RemotePort [2]byte
		Local, Remote         [16]byte
		Interface             uint32
		Cookie                uint64
	}
	diagRequest struct {
		unix.NlMsghdr
		Family, Protocol uint8
		_                uint16
		States           uint32
		ID               socketID
	}
	diagAnswer struct {
		unix.NlMsghdr
		Family, State, Timer, Retransmits uint8
		ID                                socketID
		Expires, Unread, Unsent           uint32
		User, Inode                       uint32
	}
)

var errNoSocket = errors.New("no program has that socket open")

// socketOwner returns the user who made the TCP socket with two ends. With no remote end, that is a listener.
func socketOwner(local, remote netip.AddrPort) (user int, err error) {
	request := diagRequest{Family: unix.AF_INET6, Protocol: unix.IPPROTO_TCP}
	request.Len, request.Type, request.Flags = uint32(binary.Size(request)), unix.SOCK_DIAG_BY_FAMILY, unix.NLM_F_REQUEST
	if local.Addr().Is4() {
		request.Family = unix.AF_INET
	}
	id := &request.ID
	id.Cookie = ^uint64(0) // any
	binary.BigEndian.PutUint16(id.LocalPort[:], local.Port())
	binary.BigEndian.PutUint16(id.RemotePort[:], remote.Port())
	copy(id.Local[:], local.Addr().AsSlice())
	copy(id.Remote[:], remote.Addr().AsSlice())
	answer, err := askKernel(request)
	switch {
	case err != nil:
		return 0, fmt.Errorf("sock_diag: %w", err)
	case answer.Inode == 0: // it is closed, and the kernel then calls it root's
		return 0, errNoSocket
	case answer.ID.RemotePort != id.RemotePort: // the kernel has found only a listener on that port
		return 0, errNoSocket
	}
	return int(answer.User), nil
}

func askKernel(request diagRequest) (answer diagAnswer, err error) {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return answer, err
	}
	defer unix.Close(fd)
	packet, _ := binary.Append(nil, binary.NativeEndian, request) // its size is fixed
	if _, err := unix.Write(fd, packet); err != nil {
		return answer, err
	}
	packet = make([]byte, 1024)
	if _, _, err := unix.Recvfrom(fd, packet, unix.MSG_DONTWAIT); err != nil { // it has answered within the write
		return answer, err
	}
	if _, err := binary.Decode(packet, binary.NativeEndian, &answer); err != nil || answer.Type != unix.NLMSG_ERROR {
		return answer, err
	}
	return answer, unix.Errno(-int32(binary.NativeEndian.Uint32(packet[unix.SizeofNlMsghdr:])))
}
