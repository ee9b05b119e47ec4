// Command linearizability checks a history of network calls with Porcupine. It shares no code with the product.
//
// Its input is one JSON object per call. The exit code is 1 if the history is not linearizable, and 2 if that is undecided.
package main

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

const checkTimeout = time.Minute

// call is one line of the history. Calls of different groups have no name and no VNI in common.
type call struct {
	Group     int    `json:"group"`
	Operation string `json:"operation"`
	Network   string `json:"network"`
	VNI       int    `json:"vni"`
	Node      string `json:"node"`
	StartedAt int64  `json:"started_at"`
	EndedAt   int64  `json:"ended_at"`
	// Outcome is ok, conflict, not_found or unknown. A call with the last may take effect at any later time.
	Outcome string `json:"outcome"`
	// ID is that of the network in the response, if any.
	ID string `json:"id"`
	// Claims is the result of the operation list.
	Claims map[int]claim `json:"claims"`
}

// claim is the use of a VNI.
type claim struct {
	Network string `json:"network"`
	IsL3    bool   `json:"l3"`
}

// state is immutable. ids lacks a network whose ID no response has shown yet.
type state struct {
	claims map[int]claim
	ids    map[string]string
}

// applyCall returns the outcome of input in current, and the state after it.
func applyCall(current state, input *call) (outcome string, next state) {
	next = state{maps.Clone(current.claims), maps.Clone(current.ids)}
	isExisting := slices.Contains(slices.Collect(maps.Values(current.claims)), claim{input.Network, true})
	existing, isClaimed := current.claims[input.VNI]
	requested := claim{input.Network, input.Operation == "create"}
	switch {
	case input.Operation == "list":
		if !maps.Equal(input.Claims, current.claims) {
			return "other claims", current
		}
	case input.Operation == "delete":
		maps.DeleteFunc(next.claims, func(_ int, other claim) bool { return other.Network == input.Network })
		delete(next.ids, input.Network)
	case input.Operation != "create" && !isExisting:
		return "not_found", current
	case input.Operation == "remove-subnet":
		if existing == requested {
			delete(next.claims, input.VNI)
		}
	case existing != requested && (isClaimed || requested.IsL3 && isExisting):
		return "conflict", current
	default:
		next.claims[input.VNI] = requested
	}
	if input.ID != "" {
		if id, isKnown := current.ids[input.Network]; isKnown && id != input.ID {
			return "another ID", current
		}
		next.ids[input.Network] = input.ID
	}
	return "ok", next
}

var model = porcupine.Model{
	Init: func() any { return state{map[int]claim{}, map[string]string{}} },
	Step: func(current, input, _ any) (bool, any) {
		outcome, next := applyCall(current.(state), input.(*call))
		return input.(*call).Outcome == outcome || input.(*call).Outcome == "unknown", next
	},
	Equal: func(left, right any) bool {
		return maps.Equal(left.(state).claims, right.(state).claims) && maps.Equal(left.(state).ids, right.(state).ids)
	},
}

func readGroups(input io.Reader) (groups map[int][]porcupine.Operation, err error) {
	groups = map[int][]porcupine.Operation{}
	for decoder := json.NewDecoder(input); decoder.More(); {
		var entry call
		if err := decoder.Decode(&entry); err != nil {
			return nil, err
		}
		operation := porcupine.Operation{Input: &entry, Call: entry.StartedAt, Return: entry.EndedAt}
		if entry.Outcome == "unknown" {
			operation.Return = math.MaxInt64
		}
		groups[entry.Group] = append(groups[entry.Group], operation)
	}
	return groups, nil
}

func main() {
	groups, err := readGroups(os.Stdin)
	if err != nil {
		fmt.Println("read the history:", err)
		os.Exit(2)
	}
	deadline := time.Now().Add(checkTimeout)
	for _, group := range slices.Sorted(maps.Keys(groups)) {
		switch porcupine.CheckOperationsTimeout(model, groups[group], max(time.Until(deadline), time.Millisecond)) {
		case porcupine.Illegal:
			for _, operation := range groups[group] {
				fmt.Printf("%+v\n", *operation.Input.(*call))
			}
			fmt.Printf("group %d is not linearizable\n", group)
			os.Exit(1)
		case porcupine.Unknown:
			fmt.Printf("group %d, with %d calls, is undecided after %v\n", group, len(groups[group]), checkTimeout)
			os.Exit(2)
		}
	}
	fmt.Printf("each of %d groups is linearizable\n", len(groups))
}
