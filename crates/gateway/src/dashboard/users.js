// What each member has given and used. Every peer is asked, so the page looks only when its visitor says so.

import { call } from "./api.js";
import { $, bytes, compact, html, number, write } from "./draw.js";

const DAY_MS = 86_400_000;
/** A large swarm is asked a few peers at a time. */
const PATIENCE_MS = 180_000;

$("#members").onclick = async () => {
  $("#credit").showModal();
  write($("#counted"), "Asking the peers");
  try {
    const { lines, answered, silent } = await (await call("swarm/users", { signal: AbortSignal.timeout(PATIENCE_MS) })).json();
    $("#users").replaceChildren();
    for (const { day, member, given, used } of lines) {
      const cells = [new Date(day * DAY_MS).toISOString().slice(0, 10), member];
      cells.push(compact(given.block_positions), compact(used.block_positions), bytes(given.given_bytes), bytes(used.given_bytes));
      $("#users").append(html("tr", {}, ...cells.map((text) => html("td", {}, text))));
    }
    write($("#counted"), `Counted by ${number(answered)} of ${number(answered + silent)} peers that are up`);
  } catch (error) {
    write($("#counted"), error.message);
  }
};
