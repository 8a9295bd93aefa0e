// Runs a load balancer for `lattice bench`: prints its URL, and stops it when stdin ends.
// Usage: node load-balancer-process.js KIND DEPLOY_DIRECTORY DIRECTORY GATEWAY_ADDRESS...
import { once } from "node:events";
import { LoadBalancer, type LoadBalancerKind } from "./load-balancer.js";

const [kind, deployDirectory, directory, ...gatewayAddresses] = process.argv.slice(2) as [
  LoadBalancerKind,
  string,
  string,
];
const balancer = await LoadBalancer.start({ kind, deployDirectory, directory, gatewayAddresses });
console.log(JSON.stringify({ url: balancer.url }));
await once(process.stdin.resume(), "end");
await balancer.stop();
