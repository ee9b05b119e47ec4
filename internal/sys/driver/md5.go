package driver

import (
	"fmt"
	"net/netip"

	"golang.org/x/sys/unix"
)

// MaxMD5KeyLength is the longest key that the kernel takes, in bytes.
const MaxMD5KeyLength = unix.TCP_MD5SIG_MAXKEYLEN

// MD5Key makes the kernel require and send TCP-MD5 signatures (RFC 2385) on the connections that the
// listener accepts from Prefix.
type MD5Key struct {
	Prefix netip.Prefix
	Key    []byte
}

func setMD5Key(socket int, key MD5Key) error {
	option := unix.TCPMD5Sig{Flags: unix.TCP_MD5SIG_FLAG_PREFIX, Prefixlen: uint8(key.Prefix.Bits()), Keylen: uint16(len(key.Key))}
	if len(key.Key) == 0 || len(key.Key) > len(option.Key) {
		return fmt.Errorf("TCP-MD5 key of %v has %d bytes: expected 1 to %d", key.Prefix, len(key.Key), len(option.Key))
	}
	copy(option.Key[:], key.Key)
	// The address follows the port, as in sockaddr_in.
	option.Addr.Family = unix.AF_INET
	copy(option.Addr.Data[2:], key.Prefix.Masked().Addr().AsSlice())
	if err := unix.SetsockoptTCPMD5Sig(socket, unix.IPPROTO_TCP, unix.TCP_MD5SIG_EXT, &option); err != nil {
		return fmt.Errorf("set TCP-MD5 key of %v (the kernel needs CONFIG_TCP_MD5SIG): %w", key.Prefix, err)
	}
	return nil
}
