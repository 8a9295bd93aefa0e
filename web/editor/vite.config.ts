import { defineConfig } from "vite";

export default defineConfig({
  // Relative URLs let a proxy serve the editor under a path prefix.
  base: "./",
  experimental: {
    // The gateway embeds the script and the styles in the page, so their URLs must be relative to that.
    renderBuiltUrl: (fileName, { hostType }) =>
      hostType === "js" ? { runtime: JSON.stringify(`./${fileName}`) } : `./${fileName}`,
  },
  build: {
    // The gateway's Content-Security-Policy allows no data: URLs.
    assetsInlineLimit: 0,
    modulePreload: false,
    // The page's script must remain one file: during an upgrade, another gateway would not have its chunks.
    chunkSizeWarningLimit: 1000,
    rolldownOptions: {
      input: { index: "index.html", "service-worker": "src/app/service-worker.ts" },
      output: { entryFileNames: ({ name }) => (name === "index" ? "assets/[name]-[hash].js" : "[name].js") },
    },
  },
});
