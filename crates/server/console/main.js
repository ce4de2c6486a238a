// The console: keeps asking while the tab is in view, and shows the page that the fragment names.

import * as api from "./api.js";
import { drawCharts } from "./chart.js";
import { Cluster } from "./cluster.js";
import { resetKeys, showData, showMoreKeys } from "./data.js";
import { $, h, update } from "./dom.js";
import { figures, homePanel, news } from "./home.js";
import { ClusterMap, loadLandMask } from "./map.js";
import { nodePanel } from "./node.js";
import { dataPage, escapeName, partitionPage, readable } from "./pages.js";
import { partitionPanel } from "./partition.js";
import { zonePanel } from "./zone.js";

const OVERVIEW_MS = 800;
const LOCATE_MS = 500;
const NODE_MS = 1000;
const DEMO_MS = 250;
/** A listing is asked for once typing has paused for this long. */
const TYPING_MS = 250;

api.takeTokenFromLink();
const cluster = new Cluster();
const map = new ClusterMap(cluster, await loadLandMask());
/** The partition whose page is open, and the last answer about it. */
let partition = null;
/** The same for a node. */
let node = null;
/** What the data page shows, if it is open. */
let data = null;
/** A player token may read its own keys, but not look at the cluster. */
let hasMap = true;

async function refreshOverview() {
  const overview = await api.ask("/v1/get-overview");
  if (!cluster.zones || overview.catalog_version > cluster.catalog_version) {
    cluster.setTopology(await api.ask("/v1/get-topology"));
    api.learnAddresses(cluster.zones);
    map.arrange();
  }
  const moves = cluster.setOverview(overview);
  if (!data) map.launch(moves, OVERVIEW_MS);
  const source = `live, from n${overview.node} in ${cluster.siteName(overview.node)}`;
  update($("#source"), h("i.up"), h("span.muted", ` ${source}`));
  document.body.classList.remove("stale");
}

function showStale(error) {
  if (error.reason === "forbidden") {
    hasMap = false;
    update($("#source"), h("span.muted", "This token shows only its own data."));
    return navigate();
  }
  update($("#source"), h("span.bad", { title: error.message }, "No answer. Trying the next node…"));
  document.body.classList.add("stale");
}

async function refreshDemo() {
  const { players, killed } = await api.ask("/demo/state");
  Object.assign(cluster, { players, killed: new Set(killed) });
  map.crowd.update(performance.now());
}

async function refreshPartition() {
  const asked = partition;
  const path = `/v1/locate?keyspace=${asked.keyspace}&partition=${asked.name}&timeout_ms=2000`;
  try {
    Object.assign(asked, { location: await api.ask(path), error: null });
  } catch (error) {
    asked.error = error;
  }
}

async function refreshNode() {
  const asked = node;
  try {
    const report = await api.ask(`/v1/get-node-report?node=${asked.id}`);
    Object.assign(asked, { report, error: null });
  } catch (error) {
    asked.error = error;
  }
}

/** Asks nothing while the tab is hidden, so that a forgotten one costs the cluster nothing. */
async function repeat(periodMs, isWanted, refresh, showFailure) {
  for (;;) {
    const pause = new Promise((resolve) => setTimeout(resolve, periodMs));
    if (!document.hidden && api.hasToken() && isWanted()) {
      try {
        await refresh();
        render();
      } catch (error) {
        // Even a slip in drawing must not end the loop, or the page would stand still as "live".
        if (!error.reason) reportError(error);
        else if (error.status === 401) askForToken(error.message);
        else showFailure?.(error);
      }
    }
    await pause;
  }
}

function render() {
  if (!cluster.overview) return;
  const [, page = "", name = ""] = location.hash.split("/");
  const zone = page === "zone" && cluster.zones.find((zone) => zone.name === readable(name));
  document.body.classList.toggle("demo", cluster.players.length > 0);
  update($("#figures"), figures(cluster));
  if (data) return;
  drawCharts(cluster.history);
  update($("#news"), news(cluster));
  if (partition) update($("#panel"), partitionPanel(cluster, partition));
  else if (node) update($("#panel"), nodePanel(cluster, node));
  else update($("#panel"), zone ? zonePanel(cluster, zone) : homePanel(cluster, page));
  map.show(partition ?? { zone: node ? cluster.nodes.get(node.id)?.site.zone : zone });
}

function navigate() {
  // A new demo's link differs from the last one's only in its fragment.
  if (api.takeTokenFromLink()) location.reload();
  const [page, ...names] = location.hash.match(/^#\/partition\/([^/]+)\/(.+)$/) ?? [];
  const [keyspace, name] = names.map((text) => text.replace(/[&+#]/g, encodeURIComponent));
  partition = page ? { page, keyspace, name } : null;
  const [, id] = location.hash.match(/^#\/node\/(\d+)$/) ?? [];
  node = id ? { id: Number(id) } : null;
  const place = location.hash.match(/^#\/data(?:\/([^/]+)(?:\/(.+))?)?$/);
  data = place || !hasMap ? { keyspace: place?.[1], name: place?.[2] } : null;
  $("#data").hidden = !data;
  const view = (href, title, isOpen) => h("a", { href, "aria-current": isOpen }, title);
  update($("#views"), hasMap && [view("#/", "Map", !data), view(dataPage(), "Data", !!data)]);
  $("#panel").scrollTop = 0;
  resetKeys();
  renderData();
  render();
}

const renderData = () => showData(data, hasMap, askForToken);

function askForToken(why = "") {
  api.signOut();
  renderData();
  $("#sign-in .bad").textContent = why;
  $("#sign-in").showModal();
}

function onSubmit(form, take) {
  form.onsubmit = (event) => {
    event.preventDefault();
    take(form.querySelector("input").value.trim());
    form.reset();
  };
}

onSubmit($("#sign-in form"), (token) => {
  api.signIn(token);
  $("#sign-in").close();
  hasMap = true;
  navigate();
});
onSubmit($("#find"), (text) => {
  const [keyspace, ...name] = text.split("/");
  location.hash = data
    ? dataPage(encodeURIComponent(keyspace), escapeName(name.join("/")))
    : partitionPage(encodeURIComponent(keyspace), name.join("/"));
});
$("#sign-in").oncancel = (event) => event.preventDefault();
document.onclick = ({ target }) => {
  if (target.dataset.post)
    api.ask(target.dataset.post, "POST").catch(({ message }) => alert(message));
  if (target.id === "more-keys") {
    showMoreKeys();
    renderData();
  }
};
let typing;
$("#data").oninput = () => {
  clearTimeout(typing);
  typing = setTimeout(renderData, TYPING_MS);
};
document.onvisibilitychange = renderData;
onhashchange = navigate;

navigate();
if (!api.hasToken()) askForToken();
repeat(OVERVIEW_MS, () => hasMap, refreshOverview, showStale);
repeat(LOCATE_MS, () => partition, refreshPartition);
repeat(NODE_MS, () => node, refreshNode);
repeat(DEMO_MS, () => api.isDemo() && cluster.overview, refreshDemo);
