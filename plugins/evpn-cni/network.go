package main

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"net/url"
	"path/filepath"

	"github.com/containernetworking/cni/pkg/types"
	"github.com/containernetworking/cni/pkg/version"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
)

// defaultMTU is the guest MTU of the default underlay.
const defaultMTU = 1390

// network is the configuration on stdin.
type network struct {
	types.PluginConf
	// SocketPath is the admin socket of the server's rack process.
	SocketPath string        `json:"admin"`
	Rack       fabric.RackID `json:"rack"`
	VNI        fabric.VNI    `json:"vni"`
	MTU        int           `json:"mtu"`
	// AllowsAnyIP leaves the IPs of the IPAM undeclared, which a router needs. It is off because any container could then take another's IP (journal/integrations.md).
	AllowsAnyIP   bool `json:"allowAnyIP"`
	RuntimeConfig struct {
		MAC fabric.MAC `json:"mac"`
	} `json:"runtimeConfig"`
	// Attachments is ValidAttachments under its key in the published specification 1.1.0.
	Attachments []types.GCAttachment `json:"cni.dev/attachments"`

	rackProcess *client.Client
}

func parseNetwork(configuration []byte) (*network, error) {
	parsed := &network{MTU: defaultMTU}
	switch err := json.Unmarshal(configuration, parsed); {
	case err != nil:
		return nil, err
	case !filepath.IsAbs(parsed.SocketPath):
		return nil, fmt.Errorf("admin is %q, expected the absolute path of the rack process's socket", parsed.SocketPath)
	case parsed.Rack == fabric.NoRack || parsed.Rack > fabric.MaxRackID:
		return nil, fmt.Errorf("rack is %d, expected 1 to %d", parsed.Rack, fabric.MaxRackID)
	case parsed.VNI == 0 || parsed.VNI > fabric.MaxVNI:
		return nil, fmt.Errorf("vni is %d, expected 1 to %d", parsed.VNI, fabric.MaxVNI)
	}
	parsed.rackProcess = client.NewUnix(parsed.SocketPath)
	return parsed, version.ParsePrevResult(&parsed.PluginConf)
}

// leasesThroughPort reports whether the IPAM sends on the container's interface.
func (n *network) leasesThroughPort() bool { return n.IPAM.Type == "dhcp" }

func (n *network) getPortPrefix() string { return "cni/" + n.Name + "/" }

func (n *network) getPortName(containerID, interfaceName string) api.PortName {
	return api.PortName(n.getPortPrefix() + containerID + "/" + url.PathEscape(interfaceName))
}

// selectMAC returns the MAC of the capability, or that in CNI_ARGS, or else a random one.
func (n *network) selectMAC(runtimeArguments string) (fabric.MAC, error) {
	var requested struct {
		types.CommonArgs
		MAC fabric.MAC
	}
	requested.IgnoreUnknown = true
	if err := types.LoadArgs(runtimeArguments, &requested); err != nil {
		return 0, types.NewError(types.ErrInvalidEnvironmentVariables, "CNI_ARGS: "+err.Error(), "")
	}
	mac := cmp.Or(n.RuntimeConfig.MAC, requested.MAC)
	for octets := make([]byte, 6); mac == 0; {
		rand.Read(octets)
		// These two bits make it locally administered and unicast.
		octets[0] = octets[0]&^1 | 2
		if mac = fabric.DecodeMAC(octets); mac.IsReserved() {
			mac = 0
		}
	}
	return mac, nil
}
