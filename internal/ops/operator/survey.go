package operator

import (
	"context"
	"fmt"
	"slices"
	"time"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/client"
	"bilvane.example/evpn/internal/admin"
)

// Survey tells which nodes answered when a change began. The change waits only for those.
type Survey struct {
	// silent holds the error of each node that did not answer.
	silent      map[*Node]string
	liveRouters map[fabric.RouterID]bool
	// servingReflectors leaves out those that are catching up.
	servingReflectors []*Node
	// recoveryReasons has the reasons of the other reflectors, each once.
	recoveryReasons api.Reasons
	// source is the result of selectBestTable, since a reflector that is not admitted yet serves an empty one. It is nil with sourceErr.
	source    *Node
	sourceErr error
	// oldestSwitch has run the longest, so it has heard of the most attachments. It is nil if no switch answered.
	oldestSwitch *Node
	// drained has the nodes with a drain of the node or of a link.
	drained         []*Node
	temporaryDrains map[*Node][]fabric.RackID
	// hasInvalidCertificate has the switches and reflectors that can keep their sessions, but not open one.
	hasInvalidCertificate map[fabric.RouterID]bool
	// versionErr is set if a switch or reflector has another session version than this build.
	versionErr error
	// err is set if no node answered.
	err error
}

// SurveyNodes asks every node for its status. Each gets the whole timeout, since a change treats a silent one as dead.
func (f *Fabric) SurveyNodes(ctx context.Context) *Survey {
	return f.withTimeout(f.Timeout).SurveyForQuery(ctx)
}

// SurveyForQuery is SurveyNodes with the straggler timeout, for a caller that changes nothing.
func (f *Fabric) SurveyForQuery(ctx context.Context) *Survey {
	answers, _ := AskNodes(ctx, f, f.Nodes, (*client.Client).GetStatus)
	survey := &Survey{silent: map[*Node]string{}, liveRouters: map[fabric.RouterID]bool{}, temporaryDrains: map[*Node][]fabric.RackID{}}
	survey.hasInvalidCertificate = map[fabric.RouterID]bool{}
	candidates := f.listSourceCandidates()
	var candidateAnswers []Answer[api.Status]
	longestUptime := -1.0
	for index, answer := range answers {
		if answer.Result.Role == api.RoleSwitch && answer.Result.UptimeSeconds > longestUptime {
			survey.oldestSwitch, longestUptime = f.Nodes[index], answer.Result.UptimeSeconds
		}
		if role := answer.Result.Role; survey.versionErr == nil && (role == api.RoleSwitch || role == api.RoleReflector) {
			survey.versionErr = answer.Result.SessionVersion.CheckRestart(f.Nodes[index].Name, admin.CurrentSessionVersion)
		}
		if hasDrain(answer.Result.Reasons) {
			survey.drained = append(survey.drained, f.Nodes[index])
		}
		if isCertificateInvalid(&answer) {
			survey.hasInvalidCertificate[f.Nodes[index].RouterID] = true
		}
		survey.temporaryDrains[f.Nodes[index]] = answer.Result.TemporaryDrains
		if len(candidates) > 0 && f.Nodes[index].Role == candidates[0].Role {
			candidateAnswers = append(candidateAnswers, answer)
		}
		if answer.Result.Role == api.RoleReflector && answer.Result.IsServing {
			survey.servingReflectors = append(survey.servingReflectors, f.Nodes[index])
		} else if answer.Result.Role == api.RoleReflector {
			isKnown := func(reason api.Reason) bool { return slices.Contains(survey.recoveryReasons, reason) }
			survey.recoveryReasons = append(survey.recoveryReasons, slices.DeleteFunc(slices.Clone(answer.Result.Reasons), isKnown)...)
		}
		if answer.Error != "" {
			survey.silent[f.Nodes[index]] = answer.Error
		} else if answer.Result.RouterID != 0 {
			survey.liveRouters[answer.Result.RouterID] = true
		}
	}
	survey.err = RequireAnyAnswer(answers)
	survey.source, survey.sourceErr = selectBestTable(candidates, candidateAnswers)
	return survey
}

// listAttachments returns every rack with its attachments.
func (survey *Survey) listAttachments(ctx context.Context, f *Fabric) ([]api.EthernetSegmentInfo, error) {
	if survey.source == nil {
		return nil, survey.sourceErr
	}
	return AskNode(ctx, f, survey.source, client.ListRacks())
}

// withTimeout returns a copy of the fabric in which every request gets timeout.
func (f *Fabric) withTimeout(timeout time.Duration) *Fabric {
	changed := *f
	changed.Timeouts = Timeouts{Timeout: timeout}
	return &changed
}

// withoutSilent returns a copy of f with the nodes that answered, since a change waits for no other.
func (survey *Survey) withoutSilent(f *Fabric) *Fabric {
	changed := *f
	changed.Nodes, _ = survey.splitNodes(f.Nodes)
	return &changed
}

// Skip is a node that a change left as it was.
type Skip struct {
	Node   string `json:"node"`
	Reason string `json:"reason"`
}

// splitNodes returns those of nodes that answered, and the others.
func (survey *Survey) splitNodes(nodes []*Node) (live []*Node, silent []Skip) {
	for _, member := range nodes {
		if reason, isSilent := survey.silent[member]; isSilent {
			silent = append(silent, Skip{Node: member.Name, Reason: "no answer from " + reason})
		} else {
			live = append(live, member)
		}
	}
	return live, silent
}

// waitUntil repeats check until it returns nil, and after timeout returns its last reason.
func waitUntil(ctx context.Context, timeout time.Duration, check func(context.Context) error) (reason error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		err := check(ctx)
		if err == nil {
			return nil
		}
		if reason == nil || ctx.Err() == nil {
			reason = err
		}
		if sleepFor(ctx, pollInterval) != nil {
			return fmt.Errorf("after up to %v: %w", timeout, reason)
		}
	}
}
