package tap

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/google/nftables/userdata"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// A tc filter that accepts a frame ends its classification, as libvirt's policer does for each one within its rate.
// Such a frame misses the redirection by tc. The kernel runs netfilter's ingress hook after tc and before the host's
// stack, so a chain there redirects it too. Each of the two also covers the removal of the other (journal/fail-closed-interfaces.md).

// ownTable has one chain for each redirected interface of a network namespace, which is named after its index.
var ownTable = &nftables.Table{Family: nftables.TableFamilyNetdev, Name: ownNamePrefix}

const chainPrefix = "index"

// chainRedirector redirects by netfilter, in the network namespace in which it was opened.
type chainRedirector struct {
	connection *nftables.Conn
	// verified has the last check of each chain, by the index of its interface. Reading a rule costs more than reading the generation.
	verified map[int]verifiedChain
}

// verifiedChain means that a chain had the rule with description in that generation of the ruleset.
type verifiedChain struct {
	generation  uint32
	description string
}

// errNoNetfilter is the result of redirectInput on a kernel without NETLINK_NETFILTER.
var errNoNetfilter = errors.New("the kernel has no netfilter")

// openChainRedirector runs in the network namespace. Without netfilter, the result has no connection.
func openChainRedirector() (chainRedirector, error) {
	connection, err := nftables.New(nftables.AsLasting())
	if errors.Is(err, unix.EPROTONOSUPPORT) {
		return chainRedirector{}, nil
	}
	return chainRedirector{connection, map[int]verifiedChain{}}, err
}

func (redirector chainRedirector) close() {
	if redirector.connection != nil {
		_ = redirector.connection.CloseLasting()
	}
}

func getChain(index int) *nftables.Chain {
	return &nftables.Chain{Table: ownTable, Name: fmt.Sprint(chainPrefix, index)}
}

// redirectInput makes the interface with toIndex send each frame that tc lets pass on from. After the deletion of
// that interface, the chain drops them.
func (redirector chainRedirector) redirectInput(from *netlink.LinkAttrs, toIndex int) error {
	connection, chain := redirector.connection, getChain(from.Index)
	if connection == nil {
		return errNoNetfilter
	}
	// A hook follows a name, which from may change, and which another interface may get after its deletion.
	description := fmt.Sprintf("%s to index %d", from.Name, toIndex)
	generation, err := connection.GetGen()
	if err != nil {
		return err
	}
	current := verifiedChain{generation.ID, description}
	if redirector.verified[from.Index] == current {
		return nil
	}
	if rules, err := connection.GetRules(ownTable, chain); err == nil && len(rules) == 1 && bytes.Equal(rules[0].UserData, encodeComment(description)) {
		redirector.verified[from.Index] = current
		return nil
	}
	connection.AddTable(ownTable)
	if _, err := connection.ListChain(ownTable, chain.Name); err == nil {
		connection.DelChain(chain)
	}
	chain.Type, chain.Hooknum, chain.Priority, chain.Device = nftables.ChainTypeFilter, nftables.ChainHookIngress, nftables.ChainPriorityRef(math.MaxInt32), from.Name
	connection.AddRule(&nftables.Rule{Table: ownTable, Chain: connection.AddChain(chain), UserData: encodeComment(description), Exprs: []expr.Any{
		&expr.Meta{Key: expr.MetaKeyIIF, Register: 1},
		&expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: binary.NativeEndian.AppendUint32(nil, uint32(from.Index))},
		&expr.Immediate{Register: 1, Data: binary.NativeEndian.AppendUint32(nil, uint32(toIndex))},
		&expr.Dup{RegDev: 1, IsRegDevSet: true},
		&expr.Verdict{Kind: expr.VerdictDrop},
	}})
	return connection.Flush()
}

func encodeComment(text string) []byte { return userdata.AppendString(nil, userdata.TypeComment, text) }

// removeChain does nothing if the interface with index has none.
func (redirector chainRedirector) removeChain(index int) {
	if redirector.connection != nil {
		redirector.connection.DelChain(getChain(index))
		_ = redirector.connection.Flush()
	}
}

// removeUnusedChains removes the chains of deleted interfaces, which the kernel keeps. It runs in the network namespace
// of redirector. What an error leaves is removed by the next call.
func (redirector chainRedirector) removeUnusedChains() {
	if redirector.connection == nil {
		return
	}
	chains, err := redirector.connection.ListChainsOfTableFamily(ownTable.Family)
	if err != nil {
		return
	}
	// A list of all links would cost several kilobytes for each.
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return
	}
	defer unix.Close(socket)
	for _, chain := range chains {
		index, err := strconv.Atoi(strings.TrimPrefix(chain.Name, chainPrefix))
		if err != nil || chain.Table.Name != ownTable.Name {
			continue
		}
		var request unix.Ifreq
		if request.SetUint32(uint32(index)); errors.Is(unix.IoctlIfreq(socket, unix.SIOCGIFNAME, &request), unix.ENODEV) {
			redirector.removeChain(index)
		}
	}
}
