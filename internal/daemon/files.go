package daemon

import (
	"errors"

	"bilvane.example/evpn/internal/config"
	"bilvane.example/evpn/internal/core/node"
	"bilvane.example/evpn/internal/sys/pki"
	"bilvane.example/evpn/internal/sys/store"
)

// CheckFiles reads the certificates, the keys, the saved drain and the identity of the store that settings names, as the node would at its start.
// settings is a config.Reflector, config.Switch or config.RackHost.
func CheckFiles(settings any) error {
	if err := checkRoleFiles(settings); err != nil {
		return err
	}
	_, err := getSealingSource(settings).loadSettings()
	return err
}

func checkRoleFiles(settings any) error {
	switch settings := settings.(type) {
	case config.Reflector:
		_, err := readMD5Keys(settings.MD5Keys)
		_, drainErr := readDrainState(getReflectorDrainPath(settings))
		return errors.Join(
			err, drainErr, checkCredentials(settings.TLS, node.Identity{Role: node.CertifiedReflector, RouterID: settings.RouterID}),
			store.CheckDirectory(settings.DataDir, store.NewIdentity(&settings)),
		)
	case config.Switch:
		_, err := readDrainState(settings.Path + drainSuffix)
		return errors.Join(err, checkCredentials(settings.TLS, node.Identity{Role: node.CertifiedSwitch, RouterID: settings.RouterID}))
	case config.RackHost:
		return checkCredentials(settings.TLS, node.NewRackIdentity(settings.Listen))
	}
	return nil
}

func checkCredentials(files config.TLS, self node.Identity) (err error) {
	if files.IsEnabled() {
		_, err = pki.LoadConfig(files.CA, files.Certificate, self)
	}
	return err
}
