package daemon

import (
	"bytes"
	"fmt"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/sys/driver"
	"bilvane.example/evpn/internal/sys/mtls"
	"bilvane.example/evpn/internal/sys/pki"
)

// enableTLS puts TLS, if router configures it, directly below the state machine. So a lab's delays
// and faults apply to the handshake too.
func (process *process) enableTLS(router config.Router, role string) error {
	environment := &process.environment
	if !router.TLS.IsEnabled() {
		return nil
	}
	if err := process.loadCredentials(router.TLS, node.Identity{Role: role, RouterID: router.RouterID}); err != nil {
		return err
	}
	process.tls = mtls.New(process.credentials.GetConfig, environment.Network, environment.Logger)
	process.tls.RefreshConfig = func(onDone func(fabric.Instant)) {
		go func() {
			process.credentials.Reload()
			// Do fails only during shutdown, which closes the connection.
			_ = process.driver.Do(onDone)
		}()
	}
	environment.Network, environment.Authenticator = process.tls, process.tls
	return nil
}

func (process *process) loadCredentials(files config.TLS, self node.Identity) (err error) {
	if files.IsEnabled() {
		process.credentials, err = pki.OpenNodeCredentials(files.CA, files.Certificate, self, process.environment.Logger)
	}
	return err
}

func readMD5Keys(configured []config.MD5Key) (keys []driver.MD5Key, err error) {
	for _, entry := range configured {
		text, err := config.ReadInputFile(entry.KeyFile)
		if err != nil {
			return nil, fmt.Errorf("read TCP-MD5 key of %v: %w", entry.Prefix, err)
		}
		key := bytes.TrimRight(text, "\r\n")
		// The kernel drops segments with another key silently, so a byte order mark would be hard to find.
		if index := bytes.IndexFunc(key, func(character rune) bool { return character < ' ' || character > '~' }); index >= 0 {
			return nil, fmt.Errorf("%s: byte %d is 0x%02x: expected one line of printable ASCII, without a byte order mark", entry.KeyFile, index, key[index])
		}
		if len(key) == 0 || len(key) > driver.MaxMD5KeyLength {
			return nil, fmt.Errorf("%s: the TCP-MD5 key has %d bytes: expected 1 to %d", entry.KeyFile, len(key), driver.MaxMD5KeyLength)
		}
		keys = append(keys, driver.MD5Key{Prefix: entry.Prefix, Key: key})
	}
	return keys, nil
}
