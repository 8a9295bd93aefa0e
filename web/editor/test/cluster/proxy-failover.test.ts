import { expect } from "vitest";
import { LOAD_BALANCER_KINDS, OfficeProxy, startLoadBalancer } from "../../../test-support/proxies.js";
import { typeAcrossKills } from "../support/failover.js";
import { openWindowBehind } from "../support/proxied-window.js";
import { test } from "../support/scenario.js";

test.for(LOAD_BALANCER_KINDS)(
  "behind %s and a proxy that strips Upgrade, killing the gateway and the owner loses nothing",
  async (kind, { scenario }) => {
    const { cluster, documentId } = scenario;
    await scenario.createDocument("\n\n");
    const proxy = await OfficeProxy.start(await startLoadBalancer(kind, cluster.gatewayUrls));
    const editors = [await openWindowBehind(proxy, scenario)];
    const gatewayId = proxy.exchanges.flatMap(({ target }) => /route=(.+)/.exec(target)?.[1] ?? []).at(-1)!;
    editors.push(await openWindowBehind(proxy, scenario));
    const killedNodeIds = [gatewayId, await cluster.getOwner(documentId)];

    await typeAcrossKills(scenario, editors, killedNodeIds);

    expect(proxy.countExchanges(101) + proxy.countExchanges(421)).toBe(0);
  },
);
