package proxy

import (
	"encoding/binary"
	"fmt"
	"math"
	"net"

	"golang.org/x/sys/unix"
)

// socketQuery is a netlink header followed by the inet_diag_req_v2 of sock_diag(7).
type socketQuery struct {
	Header                unix.NlMsghdr
	Family, Protocol      uint8
	_                     uint16
	States                uint32
	LocalPort, RemotePort [2]byte
	Local, Remote         [16]byte
	Interface             uint32
	Cookie                uint64
}

// inodeOffset is that of idiag_inode in the reply.
const inodeOffset = unix.SizeofNlMsghdr + 68

// findSocketInode returns the inode of the IPv4 TCP socket on this machine with the given addresses.
func findSocketInode(local, remote *net.TCPAddr) (uint32, error) {
	query := socketQuery{Family: unix.AF_INET, Protocol: unix.IPPROTO_TCP, States: math.MaxUint32, Cookie: math.MaxUint64}
	query.Header = unix.NlMsghdr{Len: uint32(binary.Size(query)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	binary.BigEndian.PutUint16(query.LocalPort[:], uint16(local.Port))
	binary.BigEndian.PutUint16(query.RemotePort[:], uint16(remote.Port))
	copy(query.Local[:], local.IP.To4())
	copy(query.Remote[:], remote.IP.To4())
	request, err := binary.Append(nil, binary.NativeEndian, query)
	if err != nil {
		return 0, err
	}
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0, err
	}
	defer unix.Close(fd)
	if _, err := unix.Write(fd, request); err != nil {
		return 0, err
	}
	reply := make([]byte, 1024)
	if _, err := unix.Read(fd, reply); err != nil {
		return 0, err
	}
	if binary.NativeEndian.Uint16(reply[4:]) != unix.SOCK_DIAG_BY_FAMILY {
		return 0, fmt.Errorf("find the socket from %v to %v: %w", local, remote, unix.Errno(-int32(binary.NativeEndian.Uint32(reply[unix.SizeofNlMsghdr:]))))
	}
	return binary.NativeEndian.Uint32(reply[inodeOffset:]), nil
}
