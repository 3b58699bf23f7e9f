#!/usr/bin/env bash
# Regenerates internal/base/pb from proto/*.proto. Requires protoc (Debian: protobuf-compiler).
set -euo pipefail
cd "$(dirname "$0")/.."
module=$(go list -m)
protoc --proto_path=proto \
  --plugin=protoc-gen-go="$(go tool -n protoc-gen-go)" \
  --plugin=protoc-gen-go-grpc="$(go tool -n protoc-gen-go-grpc)" \
  --plugin=protoc-gen-go-vtproto="$(go tool -n protoc-gen-go-vtproto)" \
  --go_out=. --go_opt=module="$module" \
  --go-grpc_out=. --go-grpc_opt=module="$module" \
  --go-vtproto_out=. --go-vtproto_opt=module="$module",features=marshal+unmarshal+size+clone+equal \
  proto/*.proto
# The gate decodes every register of the store without copying it.
protoc --proto_path=proto --plugin=protoc-gen-go-vtproto="$(go tool -n protoc-gen-go-vtproto)" \
  --go-vtproto_out=. --go-vtproto_opt=module="$module",features=marshal+unmarshal+unmarshal_unsafe+size+clone+equal \
  proto/{keyspace,record,store,cut,restore}.proto
