package tap

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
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

// hostFirewall has the rules of the network namespace in which it was opened.
type hostFirewall struct {
	// connection is nil on a kernel without NETLINK_NETFILTER.
	connection *nftables.Conn
	// mutex guards the batch of connection, and the fields below.
	mutex sync.Mutex
	// checkedAt is the time of the last successful check.
	checkedAt time.Time
	// verifiedGeneration is the last generation of the ruleset that had the rules, or 0. Reading it costs less than reading them.
	verifiedGeneration uint32
}

// openHostFirewall runs in the network namespace.
func openHostFirewall() (*hostFirewall, error) {
	connection, err := nftables.New(nftables.AsLasting())
	if errors.Is(err, unix.EPROTONOSUPPORT) {
		return &hostFirewall{}, nil
	}
	return &hostFirewall{connection: connection}, err
}

func (firewall *hostFirewall) close() {
	if firewall.connection != nil {
		_ = firewall.connection.CloseLasting()
	}
}

// repairRulesIfDue is repairRules, unless that has just succeeded for any interface of the network namespace.
func (firewall *hostFirewall) repairRulesIfDue() error {
	firewall.mutex.Lock()
	checkedAt := firewall.checkedAt
	firewall.mutex.Unlock()
	if time.Since(checkedAt) < ruleCheckInterval {
		return nil
	}
	return firewall.repairRules()
}

// repairRules adds the rules that are missing.
func (firewall *hostFirewall) repairRules() error {
	if firewall.connection == nil {
		return errors.New("the kernel has no netfilter")
	}
	firewall.mutex.Lock()
	defer firewall.mutex.Unlock()
	generation, err := firewall.connection.GetGen()
	if err == nil && generation.ID != firewall.verifiedGeneration {
		err = errors.Join(firewall.repairChain(nftables.TableFamilyINet, nftables.ChainHookPrerouting), firewall.repairChain(nftables.TableFamilyARP, nftables.ChainHookRef(arpInputHook)))
	}
	if err == nil {
		firewall.verifiedGeneration, firewall.checkedAt = generation.ID, time.Now()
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
