// Command evpn-cni is a CNI plug-in that attaches a container to a tenant segment, through a veth and the rack process of its server.
// docs/integrations.md describes its configuration.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/containernetworking/cni/pkg/invoke"
	"github.com/containernetworking/cni/pkg/skel"
	"github.com/containernetworking/cni/pkg/types"
	current "github.com/containernetworking/cni/pkg/types/100"
	"github.com/containernetworking/cni/pkg/version"
	"golang.org/x/sync/errgroup"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
)

// stepTimeout bounds a command, and separately the cleanup after a failed ADD.
const stepTimeout = 20 * time.Second

const maxConcurrentDetaches = 32

func main() {
	skel.PluginMainFuncs(skel.CNIFuncs{
		Add: withNetwork((*network).addPort), Del: withNetwork((*network).deletePort), Check: withNetwork((*network).checkPort),
		GC: withNetwork((*network).collectPorts), Status: withNetwork((*network).checkStatus),
	}, version.VersionsStartingFrom("0.3.0"), "evpn-cni attaches a container to a tenant segment")
}

func withNetwork(run func(*network, context.Context, *skel.CmdArgs) error) func(*skel.CmdArgs) error {
	return func(arguments *skel.CmdArgs) error {
		settings, err := parseNetwork(arguments.StdinData)
		if err != nil {
			return types.NewError(types.ErrInvalidNetworkConfig, err.Error(), "")
		}
		ctx, cancel := context.WithTimeout(context.Background(), stepTimeout)
		defer cancel()
		return run(settings, ctx, arguments)
	}
}

// addPort leaves nothing behind if it fails.
func (n *network) addPort(ctx context.Context, arguments *skel.CmdArgs) (err error) {
	name := n.getPortName(arguments.ContainerID, arguments.IfName)
	mac, err := n.selectMAC(arguments.Args)
	if err != nil {
		return err
	}
	container, err := openContainer(arguments.Netns, arguments.IfName)
	if err != nil {
		return err
	}
	defer container.close()
	// This fails for an attachment that exists, which the cleanup must not remove.
	hostInterface := getHostInterface(name)
	if err := container.addVeth(hostInterface, mac, n.MTU); err != nil {
		return err
	}
	defer func() {
		if err != nil {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), stepTimeout)
			defer cancel()
			if cleanupErr := n.revertAddition(ctx, arguments); cleanupErr != nil {
				err = fmt.Errorf("%w; the cleanup has failed too: %w", err, cleanupErr)
			}
		}
	}()
	vm := api.VM{Rack: n.Rack, VNI: n.VNI, PortName: name, MAC: mac, Interface: hostInterface, IsManaged: true, EndsWithDevice: true}
	result, err := n.attachPort(ctx, &vm, container, arguments.StdinData)
	if err != nil {
		return err
	}
	if err := container.applyResult(result); err != nil {
		return err
	}
	if err := n.waitUntilDurable(ctx, &vm); err != nil {
		return err
	}
	// The rack probes declared IPs itself.
	if n.AllowsAnyIP {
		if err := container.announceAddresses(); err != nil {
			return err
		}
	}
	result.Interfaces = []*current.Interface{{Name: hostInterface, Mtu: n.MTU}, {Name: arguments.IfName, Mac: mac.String(), Mtu: n.MTU, Sandbox: arguments.Netns}}
	if result, err = n.extendPreviousResult(result); err != nil {
		return err
	}
	return types.PrintResult(result, n.CNIVersion)
}

// attachPort allocates the IPs of vm, and attaches it. The port exists before the container's first frame, so the host's stack gets none.
func (n *network) attachPort(ctx context.Context, vm *api.VM, container *container, configuration []byte) (*current.Result, error) {
	if n.leasesThroughPort() {
		if _, err := client.CallUntilAnswered(ctx, api.AttachVM, n.rackProcess, *vm); err != nil {
			return nil, err
		}
		if err := cmp.Or(container.applyResult(&current.Result{}), n.waitUntilDurable(ctx, vm)); err != nil {
			return nil, err
		}
	}
	result, err := n.allocateIPs(ctx, configuration)
	if err != nil {
		return nil, err
	}
	for _, assigned := range result.IPs {
		ip := fabric.IP(assigned.Address.IP.To16())
		if vm.IP = cmp.Or(vm.IP, ip.ToIPv4()); !n.AllowsAnyIP {
			vm.IPs = append(vm.IPs, ip)
		}
	}
	if n.leasesThroughPort() {
		_, err = client.CallUntilAnswered(ctx, api.UpdateVM, n.rackProcess, api.UpdateRequest{VMName: vm.GetName(), IPs: &vm.IPs})
	} else {
		_, err = client.CallUntilAnswered(ctx, api.AttachVM, n.rackProcess, *vm)
	}
	return result, err
}

func (n *network) waitUntilDurable(ctx context.Context, vm *api.VM) error {
	if err := n.rackProcess.RepeatAfterRestart(ctx, func() error {
		_, err := n.rackProcess.WaitUntilDurable(ctx, vm.GetName())
		return err
	}); err != nil {
		return fmt.Errorf("wait until the fabric has acknowledged %v: %w", vm.MAC, err)
	}
	return nil
}

// extendPreviousResult appends own, whose last interface has its IPs, to the result of the chain's earlier plug-ins.
func (n *network) extendPreviousResult(own *current.Result) (result *current.Result, err error) {
	if result = (&current.Result{CNIVersion: own.CNIVersion}); n.PrevResult != nil {
		if result, err = current.NewResultFromResult(n.PrevResult); err != nil {
			return nil, err
		}
	}
	result.Interfaces = append(result.Interfaces, own.Interfaces...)
	for _, assigned := range own.IPs {
		assigned.Interface = new(len(result.Interfaces) - 1)
	}
	if result.IPs, result.Routes = append(result.IPs, own.IPs...), append(result.Routes, own.Routes...); !own.DNS.IsEmpty() {
		result.DNS = own.DNS
	}
	return result, nil
}

func (n *network) allocateIPs(ctx context.Context, configuration []byte) (*current.Result, error) {
	if n.IPAM.Type == "" {
		return &current.Result{CNIVersion: current.ImplementedSpecVersion, DNS: n.DNS}, nil
	}
	allocated, err := invoke.DelegateAdd(ctx, n.IPAM.Type, configuration, nil)
	if err != nil {
		return nil, err
	}
	result, err := current.NewResultFromResult(allocated)
	if err == nil && !n.DNS.IsEmpty() {
		result.DNS = n.DNS
	}
	return result, err
}

// revertAddition does not depend on the rack process, which detaches the port of a deleted veth before it announces anything.
func (n *network) revertAddition(ctx context.Context, arguments *skel.CmdArgs) error {
	name := n.getPortName(arguments.ContainerID, arguments.IfName)
	detachCtx, cancel := context.WithTimeout(ctx, stepTimeout/4)
	defer cancel()
	_, _ = n.rackProcess.DetachVM(detachCtx, n.newDetachRequest(name))
	if err := deleteVeth(getHostInterface(name)); err != nil {
		return err
	}
	return n.releaseIPs(ctx, arguments)
}

// deletePort may be repeated, also after the namespace is gone. The IPs stay allocated for as long as the port may declare them.
func (n *network) deletePort(ctx context.Context, arguments *skel.CmdArgs) error {
	name := n.getPortName(arguments.ContainerID, arguments.IfName)
	if n.leasesThroughPort() {
		return errors.Join(n.releaseIPs(ctx, arguments), n.detachPort(ctx, name))
	}
	if err := n.detachPort(ctx, name); err != nil {
		return err
	}
	return n.releaseIPs(ctx, arguments)
}

func (n *network) releaseIPs(ctx context.Context, arguments *skel.CmdArgs) error {
	if n.IPAM.Type == "" {
		return nil
	}
	return invoke.DelegateDel(ctx, n.IPAM.Type, arguments.StdinData, nil)
}

func (n *network) newDetachRequest(name api.PortName) api.DetachRequest {
	return api.DetachRequest{VMName: api.VMName{Rack: n.Rack}, PortName: name, IsMissingOK: true}
}

func (n *network) detachPort(ctx context.Context, name api.PortName) error {
	_, err := client.CallUntilAnswered(ctx, api.DetachVM, n.rackProcess, n.newDetachRequest(name))
	if api.GetErrorCode(err) == api.CodeUnknownRack {
		err = nil
	}
	return errors.Join(err, deleteVeth(getHostInterface(name)))
}

func (n *network) checkPort(ctx context.Context, arguments *skel.CmdArgs) error {
	name := n.getPortName(arguments.ContainerID, arguments.IfName)
	list, err := n.rackProcess.ListVMs(ctx, api.VMFilter{Rack: n.Rack, VNI: n.VNI, PortName: name})
	switch {
	case err != nil:
		return err
	case len(list) == 0:
		return fmt.Errorf("rack %d has no port %q in VNI %d", n.Rack, name, n.VNI)
	case list[0].State != api.VMDurable && list[0].State != api.VMPending:
		return fmt.Errorf("port %q is %s %s", name, list[0].State, list[0].Cause)
	case list[0].IsDown:
		return fmt.Errorf("the interface of port %q is down", name)
	case n.PrevResult == nil:
		return types.NewError(types.ErrInvalidNetworkConfig, "CHECK needs prevResult", "")
	}
	expected, err := current.NewResultFromResult(n.PrevResult)
	if err != nil {
		return err
	}
	container, err := openContainer(arguments.Netns, arguments.IfName)
	if err != nil {
		return err
	}
	defer container.close()
	if err := container.checkResult(expected, list[0].MAC); err != nil || n.IPAM.Type == "" {
		return err
	}
	return invoke.DelegateCheck(ctx, n.IPAM.Type, arguments.StdinData, nil)
}

// collectPorts detaches each port of this network that the runtime does not list.
func (n *network) collectPorts(ctx context.Context, arguments *skel.CmdArgs) error {
	isValid := map[api.PortName]bool{}
	for _, attachment := range slices.Concat(n.ValidAttachments, n.Attachments) {
		isValid[n.getPortName(attachment.ContainerID, attachment.IfName)] = true
	}
	list, err := n.rackProcess.ListVMs(ctx, api.VMFilter{Rack: n.Rack})
	// The kernel takes about 50 ms to delete a device, mostly waiting.
	var detaches errgroup.Group
	detaches.SetLimit(maxConcurrentDetaches)
	for _, vm := range list {
		if strings.HasPrefix(string(vm.PortName), n.getPortPrefix()) && !isValid[vm.PortName] {
			detaches.Go(func() error { return n.detachPort(ctx, vm.PortName) })
		}
	}
	err = cmp.Or(err, detaches.Wait())
	if err != nil || n.IPAM.Type == "" {
		return err
	}
	return invoke.DelegateGC(ctx, n.IPAM.Type, arguments.StdinData, nil)
}

func (n *network) checkStatus(ctx context.Context, arguments *skel.CmdArgs) error {
	status, err := n.rackProcess.GetStatus(ctx)
	if err == nil {
		err = status.CheckReadiness(false)
	}
	var links []api.Link
	if err == nil {
		links, err = n.rackProcess.GetLinks(ctx)
	}
	switch {
	case err != nil:
		return types.NewError(types.ErrLimitedConnectivity, "the rack process is not ready", err.Error())
	case !slices.ContainsFunc(links, func(link api.Link) bool {
		return link.Rack == n.Rack && link.State != fabric.LinkDown.String() && !link.LacksReflector
	}):
		return types.NewError(types.ErrPluginNotAvailable, fmt.Sprintf("no switch of rack %d has a reflector, so no address can be acknowledged", n.Rack), "")
	case n.IPAM.Type == "":
		return nil
	}
	return invoke.DelegateStatus(ctx, n.IPAM.Type, arguments.StdinData, nil)
}
