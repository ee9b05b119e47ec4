package main

import (
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
)

// domain is what the hook reads of libvirt's XML.
type domain struct {
	Name     string `xml:"name"`
	UUID     string `xml:"uuid"`
	Metadata struct {
		// Ports is nil for a domain that does not use the fabric.
		Ports *struct {
			List []port `xml:"port"`
		} `xml:"urn:evpn:libvirt:1 ports"`
	} `xml:"metadata"`
	Interfaces []guestInterface `xml:"devices>interface"`
}

// port assigns the interface with MAC to a tenant segment. The lists are separated by commas or spaces.
type port struct {
	MAC                        string     `xml:"mac,attr"`
	VNI                        string     `xml:"vni,attr"`
	IPs                        string     `xml:"ips,attr"`
	MACs                       string     `xml:"macs,attr"`
	AllowsDHCPServer           string     `xml:"allow-dhcp-server,attr"`
	AllowsRouterAdvertisements string     `xml:"allow-router-advertisements,attr"`
	Unknown                    []xml.Attr `xml:",any,attr"`
}

type guestInterface struct {
	Type string `xml:"type,attr"`
	MAC  struct {
		Address string `xml:"address,attr"`
	} `xml:"mac"`
	Target struct {
		Device string `xml:"dev,attr"`
	} `xml:"target"`
}

// parseDomain leaves the values of the ports as text, so that a wrong one cannot prevent the release of the others.
func parseDomain(input io.Reader) (*domain, error) {
	var parsed domain
	if err := xml.NewDecoder(input).Decode(&parsed); err != nil {
		return nil, fmt.Errorf("the domain's XML on stdin: %w", err)
	}
	return &parsed, nil
}

func (guest *domain) getPortPrefix() string { return "libvirt/" + guest.UUID + "/" }

// listVMs returns the attach request of each port.
func (guest *domain) listVMs(rack fabric.RackID) (vms []api.VM, _ error) {
	for _, configured := range guest.Metadata.Ports.List {
		vm, err := configured.parseVM()
		if err == nil {
			vm.Interface, err = guest.findDevice(vm.MAC)
		}
		if err != nil {
			return nil, fmt.Errorf("port %q in the metadata: %w", configured.MAC, err)
		}
		vm.Rack, vm.PortName = rack, api.PortName(guest.getPortPrefix()+vm.MAC.String())
		vms = append(vms, vm)
	}
	return vms, nil
}

func (guest *domain) findDevice(mac fabric.MAC) (string, error) {
	for _, candidate := range guest.Interfaces {
		if address, _ := fabric.ParseMAC(candidate.MAC.Address); address == mac && candidate.Type == "ethernet" {
			return candidate.Target.Device, nil
		}
	}
	return "", errors.New("the domain has no <interface type='ethernet'> with this MAC")
}

func splitList(text string) []string { return strings.Fields(strings.ReplaceAll(text, ",", " ")) }

func parseFlag(name, text string) (bool, error) {
	if text != "" && text != "yes" && text != "no" {
		return false, fmt.Errorf("%s is %q, expected yes or no", name, text)
	}
	return text == "yes", nil
}

func (configured *port) parseVM() (api.VM, error) {
	for _, attribute := range configured.Unknown {
		// A misspelled ips would leave the guest unrestricted.
		if attribute.Name.Space != "xmlns" && attribute.Name.Local != "xmlns" {
			return api.VM{}, fmt.Errorf("unknown attribute %q", attribute.Name.Local)
		}
	}
	vni, err := strconv.ParseUint(strings.TrimSpace(configured.VNI), 10, 24)
	if err != nil || vni == 0 {
		return api.VM{}, fmt.Errorf("vni is %q, expected 1 to %d", configured.VNI, fabric.MaxVNI)
	}
	ips, macs := splitList(configured.IPs), splitList(configured.MACs)
	vm := api.VM{VNI: fabric.VNI(vni), IsManaged: true, MACs: make([]fabric.MAC, len(macs)), Policy: api.Policy{IPs: make([]fabric.IP, len(ips))}}
	var dhcpErr, routerErr error
	vm.AllowsDHCPServer, dhcpErr = parseFlag("allow-dhcp-server", configured.AllowsDHCPServer)
	vm.AllowsRouterAdvertisements, routerErr = parseFlag("allow-router-advertisements", configured.AllowsRouterAdvertisements)
	err = errors.Join(vm.MAC.UnmarshalText([]byte(configured.MAC)), dhcpErr, routerErr)
	for index, text := range ips {
		err = errors.Join(err, vm.IPs[index].UnmarshalText([]byte(text)))
		vm.IP = cmp.Or(vm.IP, vm.IPs[index].ToIPv4())
	}
	for index, text := range macs {
		err = errors.Join(err, vm.MACs[index].UnmarshalText([]byte(text)))
	}
	return vm, err
}
