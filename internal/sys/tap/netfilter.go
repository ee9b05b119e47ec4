package tap

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/google/nftables/userdata"
	"golang.org/x/sys/unix"
)

// Netfilter drops the IP and ARP packets that reach the host's stack from a redirected interface, as after the removal of its
// tc filter. The rules match a device group and name no device, so a saved ruleset loads after a reboot (journal/fail-closed-interfaces.md).

const (
	// redirectedGroup is the device group of each redirected interface.
	redirectedGroup = 0x4556
	// dropPriority precedes the host's own chains, and the defragmentation at -400.
	dropPriority = -500
	// arpInputHook is NF_ARP_IN.
	arpInputHook = 0
	// ruleCheckInterval lets the interfaces of one network namespace share a check, which costs as much as the rest of Device.Verify.
	ruleCheckInterval = 500 * time.Millisecond
)

var dropComment = userdata.AppendString(nil, userdata.TypeComment, "frames of a guest are not for this host")

// ruleCheck is a successful check of the rules in the network namespace with namespaceCookie.
type ruleCheck struct {
	namespaceCookie uint64
	checkedAt       time.Time
}

// lastRuleCheck suffices because a host usually has all of its interfaces in one network namespace.
var lastRuleCheck atomic.Pointer[ruleCheck]

// hostFirewall has the rules of the network namespace in which it was opened.
type hostFirewall struct {
	// connection is nil on a kernel without NETLINK_NETFILTER.
	connection *nftables.Conn
	// namespaceCookie is that of Identity, so it may be zero.
	namespaceCookie uint64
	// verifiedGeneration is the last generation of the ruleset that had the rules, or 0. Reading it costs less than reading them.
	verifiedGeneration uint32
}

// openHostFirewall runs in the network namespace.
func openHostFirewall(namespaceCookie uint64) (hostFirewall, error) {
	connection, err := nftables.New(nftables.AsLasting())
	if errors.Is(err, unix.EPROTONOSUPPORT) {
		return hostFirewall{}, nil
	}
	return hostFirewall{connection: connection, namespaceCookie: namespaceCookie}, err
}

func (firewall *hostFirewall) close() {
	if firewall.connection != nil {
		_ = firewall.connection.CloseLasting()
	}
}

// repairRulesIfDue is repairRules, unless that has just succeeded for any interface of the network namespace.
func (firewall *hostFirewall) repairRulesIfDue() error {
	last := lastRuleCheck.Load()
	if last != nil && firewall.namespaceCookie != 0 && last.namespaceCookie == firewall.namespaceCookie && time.Since(last.checkedAt) < ruleCheckInterval {
		return nil
	}
	return firewall.repairRules()
}

// repairRules adds the rules that are missing.
func (firewall *hostFirewall) repairRules() error {
	if firewall.connection == nil {
		return errors.New("the kernel has no netfilter")
	}
	generation, err := firewall.connection.GetGen()
	if err == nil && generation.ID != firewall.verifiedGeneration {
		err = errors.Join(firewall.repairChain(nftables.TableFamilyINet, nftables.ChainHookPrerouting), firewall.repairChain(nftables.TableFamilyARP, nftables.ChainHookRef(arpInputHook)))
	}
	if err == nil {
		firewall.verifiedGeneration = generation.ID
		lastRuleCheck.Store(&ruleCheck{firewall.namespaceCookie, time.Now()})
	}
	return err
}

func (firewall *hostFirewall) repairChain(family nftables.TableFamily, hook *nftables.ChainHook) error {
	connection, table := firewall.connection, &nftables.Table{Family: family, Name: ownNamePrefix}
	chain := &nftables.Chain{Table: table, Name: "guests", Type: nftables.ChainTypeFilter, Hooknum: hook, Priority: nftables.ChainPriorityRef(dropPriority)}
	if rules, err := connection.GetRules(table, chain); err == nil && slices.ContainsFunc(rules, func(rule *nftables.Rule) bool { return bytes.Equal(rule.UserData, dropComment) }) {
		return nil
	}
	// Another process may add the rule concurrently.
	connection.AddTable(table)
	connection.FlushChain(connection.AddChain(chain))
	connection.AddRule(&nftables.Rule{Table: table, Chain: chain, UserData: dropComment, Exprs: []expr.Any{
		&expr.Meta{Key: expr.MetaKeyIIFGROUP, Register: 1},
		&expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: binary.NativeEndian.AppendUint32(nil, redirectedGroup)},
		&expr.Verdict{Kind: expr.VerdictDrop},
	}})
	if err := connection.Flush(); err != nil {
		return fmt.Errorf("add the table of family %d: %w", family, err)
	}
	return nil
}
