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

function tile(classes, host, name, state, details, ...more) {
  const properties = { className: `tile ${classes}`, title: details.filter(Boolean).join("\n") };
  return element("div", properties, element("b", {}, host), element("small", {}, name), element("span", {}, state), ...more);
}

function nodeTile(node) {
  const tone = node.serving ? "serving" : node.live ? "refusing" : "silent";
  let state = node.live && node.state !== "member" ? node.state : tone;
  if (node.serving && node.sequencer) state = "sequencer";
  const copy = node.copied_percent === null ? [] : [element("progress", { max: 100, value: node.copied_percent })];
  const classes = `node ${tone} ${node.sequencer ? "leading" : ""}`;
  return tile(classes, node.address || "no address", node.id.slice(0, 8), state, [node.id, node.reason, node.remedy], ...copy);
}

function replicaTile({ slot, role, address }) {
  const tone = role === "leader" || role === "voter" ? "serving" : role === "silent" ? role : "refusing";
  return tile(`replica ${tone} ${role === "leader" ? "leading" : ""}`, address, `registry ${slot}`, role, []);
}

// One for each process, and one for each slot that has none.
function replicasOf(status) {
  return status.registry.flatMap(({ slot, processes }) =>
    (processes.length ? processes : [{ role: "silent" }]).map((it) => ({ slot, ...status.replica_places[slot], ...it })),
  );
}

function card(className, title, note, ...rows) {
  const row = (tiles) => element("div", { className: "tiles" }, ...tiles);
  return element("section", { className }, element("h2", {}, title), element("small", {}, note), ...rows.map(row));
}

function cards(status) {
  const replicas = replicasOf(status);
  const regions = Object.entries(status.regions).map(([name, { lost, serving, nodes }]) => {
    const here = (it) => it.region === name;
    const rows = [replicas.filter(here).map(replicaTile), status.nodes.filter(here).map(nodeTile)];
    return card(lost ? "lost" : "", `Region ${name}${lost ? " is lost" : ""}`, `${serving} of ${nodes} key nodes serve`, ...rows);
  });
  const others = replicas.filter((it) => !Object.hasOwn(status.regions, it.region ?? "")).map(replicaTile);
  return others.length ? [...regions, card("", "Silent replicas", "", others)] : regions;
}

function draw(status) {
  const lost = Object.keys(status.regions).filter((name) => status.regions[name].lost);
  announce([status.verdict, ...lost.map((name) => `Region ${name} is lost.`)].join(" "), status.health);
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
  fill("regions", cards(status));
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
