// Writes, searches and cuts over through a client that is typed by the OpenAPI description alone.
// The argument is the cluster.json of a new cluster.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import createClient from "openapi-fetch";
import type { components, paths } from "./generated/schema.js";

type Schemas = components["schemas"];
interface Manifest {
  token: string;
  routers: [{ url: string }];
}

const timeoutMilliseconds: number = 90_000;
const org: string = "acme/eu";
const id: string = "ticket #17 é";
const manifest: Manifest = JSON.parse(readFileSync(process.argv[2] ?? "cluster.json", "utf8"));
const api = createClient<paths>({ baseUrl: manifest.routers[0].url, headers: { Authorization: `Bearer ${manifest.token}` } });

async function requireData<Data>(call: Promise<{ data?: Data; error?: Schemas["Problem"] }>): Promise<Data> {
  const { data, error } = await call;
  assert.ok(data !== undefined, `the request failed: ${JSON.stringify(error)}`);
  return data;
}

async function readSequenceHeader(): Promise<{ "Genswitch-Sequence": number }> {
  const { response } = await api.GET("/v1/route");
  return { "Genswitch-Sequence": Number(response.headers.get("Genswitch-Sequence")) };
}

async function waitUntil<Value>(read: () => Promise<Value>, isExpected: (value: Value) => boolean): Promise<Value> {
  for (const deadline = Date.now() + timeoutMilliseconds; ; await sleep(50)) {
    const value = await read();
    if (isExpected(value)) return value;
    assert.ok(Date.now() < deadline, `timeout; the last value is ${JSON.stringify(value)}`);
  }
}

async function requireHits(body: Schemas["SearchRequest"], expectedGeneration: string, expectedIDs: string[]): Promise<void> {
  const response = await waitUntil(
    () => requireData(api.POST("/v1/orgs/{org}/search", { params: { path: { org } }, body })),
    (answer) => !answer.stale,
  );
  assert.equal(response.generation, expectedGeneration);
  assert.deepEqual(response.hits.map((hit) => hit.id).sort(), expectedIDs);
}

async function checkWrites(): Promise<void> {
  const params = { path: { org, id } };
  const written = await requireData(
    api.PUT("/v1/orgs/{org}/documents/{id}", {
      params,
      body: { version: 7, title: "Resetting a VPN token", attributes: { tags: ["vpn"], updated: 5 }, acl: { version: 1, allow: ["group:agents"] } },
    }),
  );
  assert.equal(written.result, "applied");
  await requireData(
    api.PUT("/v1/orgs/{org}/groups/{group}/members/{principal}", { params: { path: { org, group: "agents", principal: "user:u1" }, query: { version: 1 } } }),
  );
  const document = await requireData(api.GET("/v1/orgs/{org}/documents/{id}", { params }));
  const version: number = document.version;
  assert.deepEqual([document.id, version], [id, 7]);

  const lines: Schemas["Line"][] = [
    { op: "put", org, id: "a", version: 1, body: "reset the token", acl: { version: 1, allow: ["everyone"] } },
    { op: "put", org, id: "b", version: 1, body: "deleted token", acl: { version: 1, allow: ["everyone"] } },
  ];
  const bulk = await requireData(
    api.POST("/v1/bulk", {
      body: lines.map((line) => JSON.stringify(line)).join("\n"),
      bodySerializer: (body) => body,
      headers: { "Content-Type": "application/x-ndjson" },
    }),
  );
  assert.deepEqual(bulk.items.map((item) => item.result), ["applied", "applied"]);
  // A nanosecond timestamp exceeds the exact integers of JavaScript.
  await requireData(api.DELETE("/v1/orgs/{org}/documents/{id}", { params: { path: { org, id: "b" }, query: { version: "1767225600000000001" } } }));

  const conflict = await api.PUT("/v1/orgs/{org}/documents/{id}", { params, body: { version: 7, title: "other" } });
  assert.equal(conflict.error?.code, "version_conflict");
}

async function checkSearches(): Promise<void> {
  await requireHits({ query: "token", user: "u1" }, "g1", ["a", id]);
  await requireHits({ query: "token", user: "u2" }, "g1", ["a"]);
  await requireHits({ query: "token", user: "u1", filter: { tags: ["vpn"], updated: { gte: 5 } } }, "g1", [id]);
}

async function checkCutover(): Promise<void> {
  const params = { path: { name: "g2" } };
  const stemmedQuery: Schemas["SearchRequest"] = { query: "reset", user: "u1" };
  const scheme: Schemas["Scheme"] = {
    analyzer: { tokenizer: "unicode", filters: ["lowercase", "stem_english"] },
    chunker: { type: "window", size: 200, overlap: 40 },
    scorer: { type: "bm25" },
  };
  await requireData(api.POST("/v1/generations", { params: { header: await readSequenceHeader() }, body: { name: "g2", scheme } }));
  await waitUntil(() => requireData(api.GET("/v1/generations/{name}", { params })), (generation) => generation.state === "ready");
  await waitUntil(() => requireData(api.POST("/v1/generations/{name}/verify", { params })), (gate) => gate.passed);
  await requireHits(stemmedQuery, "g1", ["a"]);

  const { epoch } = await requireData(api.GET("/v1/route"));
  const route = await requireData(api.POST("/v1/generations/{name}/cutover", { params, body: { if_epoch: epoch } }));
  assert.deepEqual([route.active, route.previous, route.pending_partitions], ["g2", "g1", []]);
  await requireHits(stemmedQuery, "g2", ["a", id]);

  await requireData(api.POST("/v1/rollback", { body: { from: "g2", if_epoch: route.epoch } }));
  await requireHits(stemmedQuery, "g1", ["a"]);
  const dropped = await api.DELETE("/v1/generations/{name}", { params: { ...params, header: await readSequenceHeader(), query: { force: true } } });
  assert.equal(dropped.response.status, 204);
}

await checkWrites();
await checkSearches();
await checkCutover();
console.log("The generated client wrote, searched, cut over and rolled back.");
