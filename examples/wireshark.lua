-- Lets Wireshark 4.0 decode BGP messages above 4,096 bytes (RFC 8654), which it calls malformed:
--
--   tshark -X lua_script:examples/wireshark.lua -d tcp.port==1790,bgp-extended -r capture.pcapng
--
-- A longer message reaches Wireshark's own BGP dissector as several short ones, with each route and
-- attribute once. bgp-extended.length has the true length. Inconsistent lengths raise a Lua error.

local MARKER_LENGTH, HEADER_LENGTH, MAX_STANDARD_LENGTH, MAX_PART_LENGTH = 16, 19, 4096, 4000
local TYPE_UPDATE, MP_REACH_NLRI, MP_UNREACH_NLRI, SAFI_EVPN, FLAG_EXTENDED_LENGTH = 2, 14, 15, 70, 0x10

local protocol = Proto("bgp-extended", "BGP with extended messages")
local length_field = ProtoField.uint16("bgp-extended.length", "Length")
protocol.fields = {length_field}
local bgp_dissector = Dissector.get("bgp")

local function encode_uint16(value)
  return string.char(math.floor(value / 256), value % 256)
end

-- split_range cuts range into parts of whole elements. Reading beyond range raises an error.
local function split_range(range, prefix_length, get_element_length)
  local parts, start, offset = {}, prefix_length, prefix_length
  local function add_part()
    parts[#parts + 1] = range:raw():sub(1, prefix_length) .. range:raw():sub(start + 1, offset)
    start = offset
  end
  while offset < range:len() do
    local length = range(offset, get_element_length(offset)):len()
    if offset + length - start > MAX_PART_LENGTH then
      add_part()
    end
    offset = offset + length
  end
  add_part()
  return parts
end

local function split_bytes(range)
  return split_range(range, 0, function(offset) return math.min(range:len() - offset, MAX_PART_LENGTH) end)
end

-- split_attribute keeps the family and next hop in each part. A family other than EVPN has prefixes.
local function split_attribute(code, value)
  if code ~= MP_REACH_NLRI and code ~= MP_UNREACH_NLRI then
    return split_bytes(value)
  end
  local is_evpn = value(2, 1):uint() == SAFI_EVPN
  return split_range(value, code == MP_REACH_NLRI and 5 + value(3, 1):uint() or 3, function(offset)
    return is_evpn and 2 + value(offset + 1, 1):uint() or 1 + math.ceil(value(offset, 1):uint() / 8)
  end)
end

-- split_update returns one body per part of each attribute.
local function split_update(body)
  assert(body(0, 2):uint() == 0 and body(2, 2):uint() == body:len() - 4, "expected an UPDATE that has only path attributes")
  local bodies, offset = {}, 4
  while offset < body:len() do
    local flags, code = body(offset, 1):uint(), body(offset + 1, 1):uint()
    local length_size = bit.band(flags, FLAG_EXTENDED_LENGTH) ~= 0 and 2 or 1
    local length = body(offset + 2, length_size):uint()
    local parts = length == 0 and {""} or split_attribute(code, body(offset + 2 + length_size, length):tvb())
    for _, part in ipairs(parts) do
      local attribute = string.char(flags, code) .. encode_uint16(#part):sub(-length_size) .. part
      bodies[#bodies + 1] = encode_uint16(0) .. encode_uint16(#attribute) .. attribute
    end
    offset = offset + 2 + length_size + length
  end
  return bodies
end

local function dissect_message(buffer, packet, tree)
  tree:add(protocol, buffer()):add(length_field, buffer(MARKER_LENGTH, 2))
  if buffer:len() <= MAX_STANDARD_LENGTH then
    return bgp_dissector:call(buffer, packet, tree)
  end
  local message_type, body = buffer(HEADER_LENGTH - 1, 1):uint(), buffer(HEADER_LENGTH):tvb()
  for _, part in ipairs(message_type == TYPE_UPDATE and split_update(body) or split_bytes(body)) do
    local message = buffer:raw(0, MARKER_LENGTH) .. encode_uint16(HEADER_LENGTH + #part) .. string.char(message_type) .. part
    bgp_dissector:call(ByteArray.new(message, true):tvb("Part of an extended message"), packet, tree)
  end
  return buffer:len()
end

function protocol.dissector(buffer, packet, tree)
  dissect_tcp_pdus(buffer, tree, HEADER_LENGTH, function(stream, _, offset) return stream(offset + MARKER_LENGTH, 2):uint() end, dissect_message)
end

DissectorTable.get("tcp.port"):add_for_decode_as(protocol)
