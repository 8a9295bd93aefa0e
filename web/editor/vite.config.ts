import { defineConfig } from "vite";

export default defineConfig({
  // Relative URLs let a proxy serve the editor under a path prefix.
  base: "./",
  // The gateway's Content-Security-Policy allows no data: URLs.
  build: { assetsInlineLimit: 0, modulePreload: false },
});
