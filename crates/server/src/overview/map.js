// Draws status.json once a second. Hosts choose much of its text, so all of it goes in as text nodes.

const REFRESH_MS = 1000;
const TIMEOUT_MS = 3000;
const main = document.querySelector("main");

function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

function fill(id, children) {
  const old = document.getElementById(id);
  const next = element(old.tagName, { id }, ...children);
  // Leaving what has not changed keeps the reader's selection.
  if (!old.isEqualNode(next)) old.replaceWith(next);
}

function announce(text, health) {
  const verdict = document.getElementById("verdict");
  if (verdict.textContent !== text) verdict.textContent = text;
  verdict.className = health;
  document.title = `Kedge: ${text}`;
}

function tile(classes, name, state, details, ...more) {
  const properties = { className: `tile ${classes}`, title: details.filter(Boolean).join("\n") };
  return element("div", properties, element("b", {}, name), state, ...more);
}

function nodeTile(node) {
  const tone = node.serving ? "serving" : node.live ? "refusing" : "silent";
  let state = node.live && node.state !== "member" ? node.state : tone;
  if (node.serving && node.sequencer) state = "sequencer";
  const copy = node.copied_percent === null ? [] : [element("progress", { max: 100, value: node.copied_percent })];
  const details = [node.id, node.address, node.reason, node.remedy];
  return tile(`node ${tone} ${node.sequencer ? "leading" : ""}`, node.id.slice(0, 8), state, details, ...copy);
}

function replicaTile({ slot, role }) {
  const tone = role === "leader" || role === "voter" ? "serving" : role === "silent" ? role : "refusing";
  return tile(`replica ${tone} ${role === "leader" ? "leading" : ""}`, `registry ${slot}`, role, []);
}

function regionCard(name, region, status) {
  const replicas = status.registry.flatMap(({ slot, processes }) => processes.map((it) => ({ slot, ...it })));
  const here = (it) => it.region === name;
  return element(
    "section",
    {},
    element("h2", {}, `Region ${name}`),
    element("small", {}, `${region.serving} of ${region.nodes} key nodes serve`),
    element("div", { className: "tiles" }, ...replicas.filter(here).map(replicaTile)),
    element("div", { className: "tiles" }, ...status.nodes.filter(here).map(nodeTile)),
  );
}

// Only a running replica says which region it is in.
function silentCards(status) {
  const tiles = status.registry.filter((it) => !it.processes.length).map(({ slot }) => replicaTile({ slot, role: "silent" }));
  const card = element("section", {}, element("h2", {}, "Silent replicas"), element("div", { className: "tiles" }, ...tiles));
  return tiles.length ? [card] : [];
}

function draw(status) {
  announce(status.verdict, status.health);
  const note = (className, text, detail) => element("li", { className }, text, element("small", {}, detail));
  fill("findings", status.findings.map((it) => note(it.health, it.problem, it.remedy)));
  const figures = {
    "Key nodes serving": `${status.nodes.filter((it) => it.serving).length} of ${status.nodes.length}`,
    "More that can fail": Math.max(status.margin.spare, 0),
    "Replicas answering": `${status.registry.filter((it) => it.processes.length).length} of ${status.registry.length}`,
    Height: status.height.toLocaleString(),
    Epoch: status.epoch.toLocaleString(),
  };
  const figure = ([name, value]) => element("div", {}, element("dt", {}, name), element("dd", {}, value));
  fill("figures", Object.entries(figures).map(figure));
  const cards = Object.entries(status.regions).map(([name, region]) => regionCard(name, region, status));
  fill("regions", [...cards, ...silentCards(status)]);
  const release = ([hash, { state, nodes, replicas }]) =>
    note("", `Release ${hash.slice(0, 16)}, ${state ?? "allowed"}`, `key nodes: ${nodes}, replicas: ${replicas}`);
  fill("releases", Object.entries(status.releases).map(release));
  for (const id of ["figures", "regions"]) document.getElementById(id).classList.toggle("stale", !status.confirmed);
}

async function refresh() {
  try {
    const response = await fetch("status.json", { cache: "no-store", signal: AbortSignal.timeout(TIMEOUT_MS) });
    const status = await response.json();
    main.classList.toggle("stale", !status);
    if (status) draw(status);
    else announce("This replica is starting, and waits for the authority.", "degraded");
  } catch {
    main.classList.add("stale");
    announce("This replica does not answer. Open the same page on another.", "down");
  }
  setTimeout(refresh, REFRESH_MS);
}

refresh();
