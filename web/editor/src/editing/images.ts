import { type Attributes, isValidAttribute } from "@lattice-docs/client";
import { TWIPS_PER_PIXEL } from "../binding/objects.js";

/** The width of a page's text. */
const MAX_DISPLAYED_PIXELS = 600;
/** A larger file is compressed, since every participant downloads it with the document. */
const MAX_UNCHANGED_BYTES = 1_000_000;
const MAX_COMPRESSED_PIXELS = 2000;
const STORED_TYPES = ["image/png", "image/jpeg", "image/gif", "image/bmp"];

function readDataUrl(file: Blob): Promise<string> {
  return new Promise((resolve, reject) => {
    const reader = new FileReader();
    reader.onload = () => resolve(reader.result as string);
    reader.onerror = () => reject(reader.error!);
    reader.readAsDataURL(file);
  });
}

function compressImage(bitmap: ImageBitmap): Promise<Blob> {
  const scale = Math.min(1, MAX_COMPRESSED_PIXELS / Math.max(bitmap.width, bitmap.height));
  const canvas = new OffscreenCanvas(Math.ceil(bitmap.width * scale), Math.ceil(bitmap.height * scale));
  const context = canvas.getContext("2d")!;
  // JPEG has no transparency.
  context.fillStyle = "#fff";
  context.fillRect(0, 0, canvas.width, canvas.height);
  context.drawImage(bitmap, 0, 0, canvas.width, canvas.height);
  return canvas.convertToBlob({ type: "image/jpeg", quality: 0.85 });
}

/** Returns the attributes of the object that displays `file`. Rejects if it is no image that the browser decodes. */
export async function readImageFile(file: File): Promise<Attributes> {
  const bitmap = await createImageBitmap(file).catch((cause: unknown) => {
    throw new Error(`The file ${file.name} is not a PNG, JPEG, GIF, BMP or WebP image.`, { cause });
  });
  const isStored = STORED_TYPES.includes(file.type) && file.size <= MAX_UNCHANGED_BYTES;
  const image = await readDataUrl(isStored ? file : await compressImage(bitmap));
  if (!isValidAttribute("image", image)) throw new Error(`The image ${file.name} is too large.`);
  const scale = TWIPS_PER_PIXEL * Math.min(1, MAX_DISPLAYED_PIXELS / Math.max(bitmap.width, bitmap.height / 1.5));
  return { image, width: Math.ceil(bitmap.width * scale), height: Math.ceil(bitmap.height * scale) };
}
