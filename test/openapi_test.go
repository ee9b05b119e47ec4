package test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"os"
	"strings"

	"github.com/santhosh-tekuri/jsonschema/v6"

	"bilvane.example/evpn/api"
	"bilvane.example/evpn/client"
)

const openAPIPath = "../api/openapi.json"

// checkOpenAPI requires that some node serves each path of the file, and that the responses of queries have its schemas.
func (f *inventoryFabric) checkOpenAPI() {
	t := f.t
	text, err := os.ReadFile(openAPIPath)
	requireNoError(t, err)
	var document struct{ Paths map[string]any }
	requireNoError(t, json.Unmarshal(text, &document))
	// The file lets a later release add keys. This release must have none that it lacks.
	strict, err := jsonschema.UnmarshalJSON(bytes.NewReader(bytes.ReplaceAll(text, []byte(`"properties": {`), []byte(`"additionalProperties": false, "properties": {`))))
	requireNoError(t, err)
	compiler := jsonschema.NewCompiler()
	requireNoError(t, compiler.AddResource("openapi.json", strict))
	validate := func(path, part string, body []byte) {
		schema, err := compiler.Compile("openapi.json#/paths/" + strings.ReplaceAll(path, "/", "~1") + "/post/" + part + "/content/application~1json/schema")
		requireNoError(t, err)
		value, err := jsonschema.UnmarshalJSON(bytes.NewReader(body))
		if err = cmp.Or(err, schema.Validate(value)); err != nil {
			t.Errorf("%s: %s: %v", path, part, err)
		}
	}
	const key = `"vni": 100, "mac": "02:00:00:00:00:02"`
	queries := map[string]string{
		"/v1/status": `{}`, "/v1/links": `{}`, "/v1/peers": `{}`, "/v1/bfd": `{}`, "/v1/ethernet-segments": `{"racks": [2]}`, "/v1/tenant-segments": `{"vni": 100}`,
		"/v1/address": `{` + key + `}`, "/v1/changes": `{` + key + `}`, "/v1/addresses/page": `{"limit": 1}`, "/v1/elections": `{"rack": 2}`,
		"/v1/vm/list": `{}`, "/v1/vm/wait": `{"rack": 2, ` + key + `}`,
	}
	var nodes []*client.Client
	for _, name := range []string{"rr-1", "leaf-1", "racks-1"} {
		nodes = append(nodes, f.newTLSClient(f.getMember(name), "operator-alice.pem"))
	}
	for path := range document.Paths {
		isServed := false
		for _, member := range nodes {
			// No operation has this key, so none runs.
			_, err := member.Post(t.Context(), path, map[string]int{"no such key": 1})
			if errors.Is(err, client.ErrUnsupported) {
				continue
			}
			isServed = true
			expectErrorCode(t, path, err, api.CodeMalformed)
			if request, isQuery := queries[path]; isQuery {
				response, err := member.Post(t.Context(), path, json.RawMessage(request))
				requireNoError(t, err)
				validate(path, "requestBody", []byte(request))
				validate(path, "responses/200", response)
			}
		}
		if delete(queries, path); !isServed {
			t.Errorf("no node serves %s", path)
		}
	}
	if len(queries) > 0 {
		t.Errorf("%s lacks the paths of %v", openAPIPath, queries)
	}
}
