#!/usr/bin/env bash
# Reports the life cycle of a managed VM to rack processes, as a hypervisor agent would. Needs curl.
#
#   hypervisor-agent.sh boot    SOCKET RACK VNI MAC IP
#   hypervisor-agent.sh migrate SOCKET RACK VNI MAC TO_SOCKET TO_RACK
#   hypervisor-agent.sh delete  SOCKET RACK VNI MAC
set -euo pipefail

call_rack() {
  curl --silent --show-error --fail-with-body --unix-socket "$1" --data "$3" "http://localhost/v1/vm/$2"
}

# A destination that has saved the attach and has restarted before the abort would compete with the source.
detach_aborted_offer() {
  local to_socket=$1 name=$2 offer=$3 restored
  restored=$(call_rack "$to_socket" list "{$name}" 2>/dev/null) || return 0
  if [[ $offer =~ \"sequence\":\ *\"?[0-9]+ && $restored == *"${BASH_REMATCH[0]}"[!0-9]* && $restored =~ \"(pending|durable)\" ]]; then
    call_rack "$to_socket" detach "{$name, \"migration\": true}" >&2
  fi
}

action=$1 socket=$2 vm="\"rack\": $3, \"vni\": $4, \"mac\": \"$5\""
case $action in
boot)
  call_rack "$socket" attach "{$vm, \"ip\": \"$6\", \"managed\": true}"
  ;;
migrate)
  # The response holds the VM's next sequence number. It travels with the VM, so no clock orders the move.
  migration="{$vm, \"to_rack\": $7}"
  state=$(call_rack "$socket" migration/begin "$migration") || { echo "$state" >&2; exit 1; }
  # The destination probes a silent guest at these IPs.
  targets=$(call_rack "$socket" migration/targets "{$vm}") || targets='[]'
  call_rack "$6" attach "{\"probe_targets\": $targets, ${state#\{}" || {
    attach_status=$?
    call_rack "$socket" migration/abort "$migration"
    # 22 is curl's exit status for a refusal.
    ((attach_status == 22)) || detach_aborted_offer "$6" "\"rack\": $7, \"vni\": $4, \"mac\": \"$5\"" "$state"
    exit 1
  }
  call_rack "$socket" migration/commit "$migration"
  ;;
delete)
  call_rack "$socket" detach "{$vm}"
  ;;
*)
  echo "unknown action $action: expected boot, migrate or delete" >&2
  exit 2
  ;;
esac
